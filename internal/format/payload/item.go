package payload

import (
	"encoding/binary"
	"math"
	"math/big"

	"github.com/x448/float16"
)

// The major types of RFC 8949.
const (
	majorUnsigned = iota
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple
	// majorLiteral is not a type of CBOR. It marks an item whose content is the text of a JSON number.
	majorLiteral
)

// The values of a head's additional information.
const (
	infoFalse      = 20
	infoTrue       = 21
	infoNull       = 22
	infoUndefined  = 23
	infoOneByte    = 24
	infoFloat16    = 25
	infoFloat32    = 26
	infoFloat64    = 27
	infoIndefinite = 31
)

const (
	breakCode         = 0xff
	tagPositiveBignum = 2
	tagNegativeBignum = 3
)

// head is the start of a CBOR item. Its argument is zero if the length is indefinite.
type head struct {
	major    byte
	info     byte
	argument uint64
}

// readHead requires well-formed data.
func readHead(data []byte) (head, []byte) {
	result := head{major: data[0] >> 5, info: data[0] & 31}
	if result.info < infoOneByte {
		result.argument = uint64(result.info)
		return result, data[1:]
	}
	if result.info == infoIndefinite {
		return result, data[1:]
	}
	end := 1 + 1<<(result.info-infoOneByte)
	for _, digit := range data[1:end] {
		result.argument = result.argument<<8 | uint64(digit)
	}
	return result, data[end:]
}

func appendHead(output []byte, major byte, argument uint64) []byte {
	switch first := major << 5; {
	case argument < infoOneByte:
		return append(output, first|byte(argument))
	case argument <= math.MaxUint8:
		return append(output, first|infoOneByte, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(output, first|(infoOneByte+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(output, first|(infoOneByte+2)), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(output, first|(infoOneByte+3)), argument)
	}
}

func appendString[Content string | []byte](output []byte, major byte, content Content) []byte {
	return append(appendHead(output, major, uint64(len(content))), content...)
}

func appendInteger(output []byte, value *big.Int) []byte {
	major, tag := byte(majorUnsigned), uint64(tagPositiveBignum)
	if value.Sign() < 0 {
		major, tag, value = majorNegative, tagNegativeBignum, new(big.Int).Not(value)
	}
	if value.IsUint64() {
		return appendHead(output, major, value.Uint64())
	}
	return appendString(appendHead(output, majorTag, tag), majorBytes, value.Bytes())
}

func appendFloat(output []byte, value float64) []byte {
	return binary.BigEndian.AppendUint64(append(output, majorSimple<<5|infoFloat64), math.Float64bits(value))
}

// item is a parsed CBOR item. Decoding into a plain type builds none.
type item struct {
	head
	encoded []byte
	// content is the value of a byte or text string.
	content []byte
	// children are an array's elements, a map's alternating keys and values, a tag's content, or the
	// chunks of a string of indefinite length.
	children []item
}

// parseItem requires well-formed data, and returns its first item and the remainder.
func parseItem(data []byte) (item, []byte) {
	first, rest := readHead(data)
	result := item{head: first}
	childCount := 0
	switch first.major {
	case majorBytes, majorText:
		if first.info != infoIndefinite {
			result.content, rest = rest[:first.argument], rest[first.argument:]
		}
	case majorArray:
		childCount = int(first.argument)
	case majorMap:
		childCount = 2 * int(first.argument)
	case majorTag:
		childCount = 1
	}
	result.children = make([]item, 0, childCount)
	for len(result.children) < childCount || first.info == infoIndefinite && rest[0] != breakCode {
		var child item
		child, rest = parseItem(rest)
		result.children = append(result.children, child)
		if first.major == majorBytes || first.major == majorText {
			result.content = append(result.content, child.content...)
		}
	}
	if first.info == infoIndefinite {
		rest = rest[1:]
	}
	result.encoded = data[:len(data)-len(rest)]
	return result, rest
}

// getInteger returns nil unless the item is an integer or a bignum.
func (i item) getInteger() *big.Int {
	var value *big.Int
	negative := i.major == majorNegative
	switch {
	case i.major == majorUnsigned || negative:
		value = new(big.Int).SetUint64(i.argument)
	case i.major == majorTag && (i.argument == tagPositiveBignum || i.argument == tagNegativeBignum) &&
		i.children[0].major == majorBytes:
		value, negative = new(big.Int).SetBytes(i.children[0].content), i.argument == tagNegativeBignum
	}
	if negative {
		value.Not(value)
	}
	return value
}

func (i item) getFloat() (value float64, isFloat bool) {
	if i.major != majorSimple {
		return 0, false
	}
	switch i.info {
	case infoFloat16:
		return float64(float16.Frombits(uint16(i.argument)).Float32()), true
	case infoFloat32:
		return float64(math.Float32frombits(uint32(i.argument))), true
	case infoFloat64:
		return math.Float64frombits(i.argument), true
	}
	return 0, false
}

func (i item) isNull() bool { return i.major == majorSimple && i.info == infoNull }

func newContainer(major byte, length int, children []item) item {
	encoded := appendHead(nil, major, uint64(length))
	for _, child := range children {
		encoded = append(encoded, child.encoded...)
	}
	return item{head: head{major: major}, encoded: encoded, children: children}
}
