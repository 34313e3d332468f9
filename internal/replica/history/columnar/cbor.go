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

func (e *Encoder) emitPayload(data []byte) {
	if len(data) == 0 || len(data) > maxPayloadBytes || data[0]>>majorShift < majorArray {
		e.emitText(data)
	} else if !e.emitReference(data) {
		e.emitStringUnlessEmpty(e.emitItem(data, false))
	}
}

// emitItem splits the first CBOR item of data, which is not empty, and returns what follows it.
func (e *Encoder) emitItem(data []byte, isMapKey bool) (remaining []byte) {
	major := data[0] >> majorShift
	argument, headBytes := parseHead(data)
	isString := major == majorBytes || major == majorText
	if headBytes == 0 || isString && argument > uint64(len(data)-headBytes) {
		e.emitString(data)
		return nil
	}
	remaining = data[headBytes:]
	switch {
	case major <= majorNegative:
		e.emitValue(opCBORInteger, major, argument)
	case isString && isMapKey && headBytes+int(argument) <= math.MaxUint8:
		e.emitLiteral(data[:headBytes+int(argument)])
		return remaining[argument:]
	case isString:
		e.emitInstruction(opCBORString, major)
		e.emitText(remaining[:argument])
		e.emitInstruction(opEnd, 0)
		return remaining[argument:]
	case major == majorSimple:
		// Booleans and floating-point numbers are variables, so that they do not multiply the shapes.
		e.emitString(data[:1])
		e.emitRaw(data[1:headBytes])
	default:
		e.emitLiteral(data[:headBytes])
		itemCount := min(argument, maxPayloadBytes)
		if major == majorMap {
			itemCount *= 2
		} else if major == majorTag {
			itemCount = 1
		}
		for index := uint64(0); index < itemCount && len(remaining) > 0; index++ {
			remaining = e.emitItem(remaining, major == majorMap && index%2 == 0)
		}
	}
	return remaining
}

// parseHead returns a headBytes of 0 if the head is truncated, has an indefinite length, or is longer than necessary.
func parseHead(data []byte) (argument uint64, headBytes int) {
	code := data[0] % (1 << majorShift)
	if code < firstLengthCode {
		return uint64(code), 1
	}
	headBytes = 1 + 1<<(code-firstLengthCode)
	if code > lastLengthCode || headBytes > len(data) {
		return 0, 0
	}
	for _, digit := range data[1:headBytes] {
		argument = argument<<8 | uint64(digit)
	}
	if data[0]>>majorShift != majorSimple && code != getLengthCode(argument) {
		return 0, 0
	}
	return argument, headBytes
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
