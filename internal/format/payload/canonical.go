package payload

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FloatRule selects the number for which a 32-bit float stands in a payload without EncodingJSON.
type FloatRule uint64

// Stored digests depend on these values.
const (
	// ShortestFloats is the rule of the digests that precede format version 5.
	ShortestFloats FloatRule = iota
	// ExactFloats gives the number that programs read.
	ExactFloats
)

// Canonicalize returns bytes that are equal for payloads with the same JSON value. They do not depend on the order
// of keys or the notation of a number. RFC 3339 times are compared as instants, because an earlier Go client converts
// them to UTC. An absent payload equals null and {}, which other clients send in its place.
//
// The history stores hashes of the result, so it must never change.
func Canonicalize(data []byte, floats FloatRule) ([]byte, error) {
	parts := Split(data)
	root, err := parts.parseStoredValue()
	if err != nil {
		return nil, err
	}
	if floats == ExactFloats && parts.Encoding != EncodingJSON {
		widenFloats(&root)
	}
	const null, emptyObject = "\xf6", "\xa0"
	canonical := appendCanonicalValue(make([]byte, 0, 2*len(data)), root)
	if string(canonical) == null || string(canonical) == emptyObject {
		return nil, nil
	}
	return canonical, nil
}

func appendCanonicalValue(output []byte, value item) []byte {
	switch {
	case value.major == majorUnsigned || value.major == majorNegative && value.argument < math.MaxUint64:
		return appendCanonicalInteger(output, value.head)
	case value.major == majorText && !mayBeTime(value.content):
		return appendString(output, majorText, value.content)
	case value.major == majorText || value.major == majorBytes:
		return appendString(output, majorText, normalizeTime(formatKey(value)))
	case value.major == majorTag && value.getInteger() == nil:
		return appendCanonicalValue(output, value.children[0])
	case value.major == majorMap:
		return appendCanonicalObject(output, value.children)
	case value.major == majorArray:
		output = appendHead(output, majorArray, uint64(len(value.children)))
		for _, element := range value.children {
			output = appendCanonicalValue(output, element)
		}
		return output
	}
	switch text := string(appendJSON(nil, value)); text[0] {
	case 'n':
		return appendHead(output, majorSimple, infoNull)
	case 't', 'f':
		return appendString(output, majorSimple, text)
	case '"': // NaN or an infinity.
		return appendString(output, majorText, text[1:len(text)-1])
	default:
		return appendString(output, majorUnsigned, normalizeNumber(text))
	}
}

func appendCanonicalObject(output []byte, keysAndValues []item) []byte {
	type member struct {
		key   []byte
		value *item
	}
	members := make([]member, 0, 16)
	// The last of several members with one key counts.
	for index := len(keysAndValues) - 2; index >= 0; index -= 2 {
		key := keysAndValues[index].content
		if keysAndValues[index].major != majorText {
			key = []byte(formatKey(keysAndValues[index]))
		}
		members = append(members, member{key, &keysAndValues[index+1]})
	}
	slices.SortStableFunc(members, func(a, b member) int { return bytes.Compare(a.key, b.key) })
	members = slices.CompactFunc(members, func(a, b member) bool { return bytes.Equal(a.key, b.key) })
	output = appendHead(output, majorMap, uint64(len(members)))
	for _, m := range members {
		output = appendCanonicalValue(appendString(output, majorText, m.key), *m.value)
	}
	return output
}

// appendCanonicalInteger writes what normalizeNumber returns for an integer whose magnitude has at most 64 bits.
func appendCanonicalInteger(output []byte, integer head) []byte {
	var storage [24]byte
	text, magnitude, exponent := storage[:0], integer.argument, uint64(0)
	if integer.major == majorNegative {
		text, magnitude = append(text, '-'), magnitude+1
	}
	if magnitude == 0 {
		return appendString(output, majorUnsigned, "0")
	}
	for ; magnitude%10 == 0; magnitude /= 10 {
		exponent++
	}
	text = append(strconv.AppendUint(text, magnitude, 10), 'e')
	return appendString(output, majorUnsigned, strconv.AppendUint(text, exponent, 10))
}

// normalizeNumber writes a JSON number as its significant digits and an exponent, without rounding.
func normalizeNumber(literal string) string {
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(literal), "e")
	exponent, err := strconv.ParseInt(exponentText, 10, 32)
	if hasExponent && err != nil {
		return literal
	}
	magnitude, isNegative := strings.CutPrefix(mantissa, "-")
	integer, fraction, _ := strings.Cut(magnitude, ".")
	digits := strings.TrimRight(integer+fraction, "0")
	exponent += int64(len(integer) - len(digits))
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		return "0"
	}
	if isNegative {
		digits = "-" + digits
	}
	return digits + "e" + strconv.FormatInt(exponent, 10)
}

func mayBeTime[Text string | []byte](text Text) bool {
	return len(text) > len(time.DateTime) && text[len(time.DateOnly)] == 'T'
}

// normalizeTime converts an RFC 3339 time to UTC, and returns any other text unchanged.
func normalizeTime(text string) string {
	if !mayBeTime(text) {
		return text
	}
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return text
	}
	return instant.UTC().Format(time.RFC3339Nano)
}
