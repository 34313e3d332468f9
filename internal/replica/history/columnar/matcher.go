package columnar

import (
	"bytes"
	"math"
)

// mismatch is the length that a match function returns for data that its instruction cannot produce.
const mismatch = -1

// matcher extracts the variables of fields. It is the inverse of Row.AppendField, and the only code on which the exact
// reproduction of a field depends: a wrong template fails to match.
type matcher struct {
	references References
	// values, raw and strings receive the variables.
	values  []uint64
	raw     []byte
	strings dictionary
	// enclosingEnds has the end offset of each content that encloses the current one.
	enclosingEnds []int
}

// matchField appends the variables with which steps produce data, or none if there are no such variables.
func (m *matcher) matchField(steps []step, data []byte) (isMatch bool) {
	valueCount, rawBytes, stringCount := len(m.values), len(m.raw), m.strings.getCount()
	if m.matchSteps(steps, data) {
		return true
	}
	m.values, m.raw = m.values[:valueCount], m.raw[:rawBytes]
	m.strings.truncateStrings(stringCount)
	return false
}

func (m *matcher) matchSteps(steps []step, data []byte) (isMatch bool) {
	// data is shortened to the end of the current content.
	m.enclosingEnds = m.enclosingEnds[:0]
	offset := 0
	for index := range steps {
		s := &steps[index]
		if len(s.literal) > 0 {
			end := offset + len(s.literal)
			if end > len(data) || string(data[offset:end]) != string(s.literal) {
				return false
			}
			offset = end
		}
		if s.code == opProtobufBytes || s.code == opCBORString {
			var contentBytes uint64
			var length int
			if s.code == opProtobufBytes {
				contentBytes, length = matchVarintField(data[offset:], s.argument)
			} else {
				contentBytes, length = matchHead(data[offset:], s.argument)
			}
			offset += length
			if length == mismatch || contentBytes > uint64(len(data)-offset) {
				return false
			}
			m.enclosingEnds = append(m.enclosingEnds, len(data))
			data = data[:offset+int(contentBytes)]
		} else if s.code != opLiteral {
			length := m.matchVariable(s, data[offset:])
			if length == mismatch {
				return false
			}
			offset += length
		}
		for range s.endCount {
			if offset != len(data) {
				return false
			}
			depth := len(m.enclosingEnds) - 1
			data, m.enclosingEnds = data[:m.enclosingEnds[depth]], m.enclosingEnds[:depth]
		}
	}
	return offset == len(data)
}

func (m *matcher) matchVariable(s *step, data []byte) (length int) {
	var value uint64
	switch s.code {
	case opReference:
		return matchPrefix(data, m.references[s.argument])
	case opRaw:
		return m.matchRaw(data, int(s.argument))
	case opHexadecimal:
		return m.matchHexadecimal(data, int(s.argument))
	case opUUID:
		return m.matchUUID(data)
	case opString:
		value, length = m.matchString(data, s.argument)
	case opDecimal:
		value, length = matchDecimal(data, int(s.argument))
	case opProtobufVarint:
		value, length = matchVarintField(data, s.argument)
	case opProtobufFixed64:
		value, length = matchFixed64Field(data, s.argument)
	case opCBORInteger:
		value, length = matchHead(data, s.argument)
	default:
		return mismatch
	}
	m.values = append(m.values, value)
	return length
}

func matchPrefix(data, prefix []byte) (length int) {
	if !bytes.HasPrefix(data, prefix) {
		return mismatch
	}
	return len(prefix)
}

func (m *matcher) matchRaw(data []byte, byteCount int) (length int) {
	if len(data) < byteCount {
		return mismatch
	}
	m.raw = append(m.raw, data[:byteCount]...)
	return byteCount
}

// matchString accepts only what the tokenizer would not split further. Otherwise a template with a string would
// capture fields that have a better one.
func (m *matcher) matchString(data []byte, extent byte) (index uint64, length int) {
	length = len(data)
	if extent == stringBeforeWord {
		length, _ = findVariableWord(data[:min(len(data), maxTextBytes)])
	}
	if extent == stringBeforeWord && length == 0 || extent == stringLong && length <= math.MaxUint8 {
		return 0, mismatch
	}
	return uint64(m.strings.internString(data[:length])), length
}
