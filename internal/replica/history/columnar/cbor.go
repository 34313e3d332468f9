package columnar

import "math"

// The major types of CBOR (RFC 8949, section 3.1).
const (
	majorUnsigned = iota
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple
)

const (
	majorShift = 5
	// An initial byte has its argument in the low bits if that is below firstLengthCode. Otherwise those bits select an
	// argument of 1, 2, 4 or 8 bytes.
	firstLengthCode = 24
	lastLengthCode  = 27
	// maxPayloadBytes bounds the work and the depth of recursion. Larger payloads seldom share a shape.
	maxPayloadBytes = 1 << 10
)

func (t *tokenizer) emitPayload(data []byte) {
	if len(data) == 0 || len(data) > maxPayloadBytes || data[0]>>majorShift < majorArray {
		t.emitText(data)
	} else if !t.emitReference(data) {
		t.emitString(stringRemainder, t.emitItem(data, false))
	}
}

// emitItem splits the first CBOR item of data, which is not empty, and returns what follows it.
func (t *tokenizer) emitItem(data []byte, isMapKey bool) (remaining []byte) {
	major := data[0] >> majorShift
	if floatBytes := getHeadBytes(data[0]); major == majorSimple && floatBytes > 1 && floatBytes <= len(data) {
		t.emitToken(opLiteral, 1, data[:1])
		t.emitRaw(data[1:floatBytes])
		return data[floatBytes:]
	}
	argument, length := matchHead(data, major)
	isString := major == majorBytes || major == majorText
	if length == mismatch || isString && argument > uint64(len(data)-length) {
		t.emitString(stringRemainder, data)
		return nil
	}
	head, remaining := data[:length], data[length:]
	switch {
	case major <= majorNegative || major == majorSimple:
		t.emitToken(opCBORInteger, major, head)
	case isString && isMapKey && length+int(argument) <= math.MaxUint8:
		t.emitToken(opLiteral, byte(length+int(argument)), data[:length+int(argument)])
		return remaining[argument:]
	case isString:
		t.emitToken(opCBORString, major, head)
		t.emitText(remaining[:argument])
		t.emitToken(opEnd, 0, nil)
		return remaining[argument:]
	default:
		t.emitToken(opLiteral, byte(length), head)
		itemCount := min(argument, maxPayloadBytes)
		if major == majorMap {
			itemCount *= 2
		} else if major == majorTag {
			itemCount = 1
		}
		for index := uint64(0); index < itemCount && len(remaining) > 0; index++ {
			remaining = t.emitItem(remaining, major == majorMap && index%2 == 0)
		}
	}
	return remaining
}

// getHeadBytes returns mismatch for an indefinite length and for a reserved code.
func getHeadBytes(initialByte byte) int {
	switch code := initialByte % (1 << majorShift); {
	case code < firstLengthCode:
		return 1
	case code <= lastLengthCode:
		return 1 + 1<<(code-firstLengthCode)
	}
	return mismatch
}

// matchHead matches a head of the given major type in its shortest encoding.
func matchHead(data []byte, major byte) (argument uint64, length int) {
	if len(data) == 0 || data[0]>>majorShift != major {
		return 0, mismatch
	}
	code, length := data[0]%(1<<majorShift), getHeadBytes(data[0])
	if length == 1 {
		return uint64(code), length
	}
	if length == mismatch || length > len(data) {
		return 0, mismatch
	}
	for _, digit := range data[1:length] {
		argument = argument<<8 | uint64(digit)
	}
	if code != getLengthCode(argument) {
		return 0, mismatch
	}
	return argument, length
}

// getLengthCode returns the low bits of the initial byte of the shortest head with argument.
func getLengthCode(argument uint64) byte {
	if argument < firstLengthCode {
		return byte(argument)
	}
	return firstLengthCode +
		byte(getBit(argument > math.MaxUint8)+getBit(argument > math.MaxUint16)+getBit(argument > math.MaxUint32))
}

func appendHead(target []byte, major byte, argument uint64) []byte {
	code := getLengthCode(argument)
	target = append(target, major<<majorShift|code)
	if code >= firstLengthCode {
		for index := 1<<(code-firstLengthCode) - 1; index >= 0; index-- {
			target = append(target, byte(argument>>(8*index)))
		}
	}
	return target
}
