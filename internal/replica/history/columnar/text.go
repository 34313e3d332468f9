package columnar

import (
	"encoding/hex"
	"slices"
	"strconv"
)

const (
	// maxTextBytes bounds the texts that are split. Longer ones seldom share a shape.
	maxTextBytes = 256
	// maxDecimalDigits always fit into 64 bits.
	maxDecimalDigits = 19
	// minHexadecimalDigits excludes words that consist of the letters a to f by chance.
	minHexadecimalDigits = 16
	uuidBytes            = 16
	uuidTextBytes        = 36
	hexadecimalDigits    = "0123456789abcdef"
)

// The flags in characterClasses. The bits of digitValueMask hold the value of a hexadecimal digit.
const (
	digitValueMask   = 0x0f
	classDecimal     = 0x10
	classHexadecimal = 0x20
	classWord        = 0x40
)

var characterClasses = func() (classes [256]byte) {
	for letter := range 26 {
		classes['a'+letter], classes['A'+letter] = classWord, classWord
	}
	for value, digit := range []byte(hexadecimalDigits) {
		classes[digit] = classWord | classHexadecimal | byte(value)
		if value < 10 {
			classes[digit] |= classDecimal
		}
	}
	return classes
}()

// uuidDigitOffsets has the offset of each byte's two digits in the text of a UUID.
var uuidDigitOffsets = [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// emitText makes variables of the words that are numbers or UUIDs, and puts what is between them into the dictionary.
func (e *Encoder) emitText(text []byte) {
	if e.emitReference(text) {
		return
	}
	emittedBytes := 0
	for start := 0; start < len(text) && len(text) <= maxTextBytes; {
		if e.appendRawUUID(text[start:]) {
			e.emitStringUnlessEmpty(text[emittedBytes:start])
			e.emitInstruction(opUUID, uuidBytes)
			start += uuidTextBytes
			emittedBytes = start
			continue
		}
		end, commonClasses := start, byte(classDecimal|classHexadecimal)
		var decimalValue uint64
		for ; end < len(text) && characterClasses[text[end]] != 0; end++ {
			commonClasses &= characterClasses[text[end]]
			decimalValue = 10*decimalValue + uint64(text[end]-'0')
		}
		switch length := end - start; {
		case commonClasses&classDecimal != 0 && length > 0 && length <= maxDecimalDigits:
			e.emitStringUnlessEmpty(text[emittedBytes:start])
			paddedLength := getBit(text[start] == '0') * getBit(length > 1) * uint64(length)
			e.emitValue(opDecimal, byte(paddedLength), decimalValue)
			emittedBytes = end
		case commonClasses&classHexadecimal != 0 && length >= minHexadecimalDigits && length%2 == 0:
			e.emitStringUnlessEmpty(text[emittedBytes:start])
			e.emitInstruction(opHexadecimal, byte(length/2))
			e.raw, _ = hex.AppendDecode(e.raw, text[start:end]) // The digits have been checked.
			emittedBytes = end
		}
		start = end + 1
	}
	e.emitStringUnlessEmpty(text[emittedBytes:])
}

// appendRawUUID appends to e.raw the value of the lower-case UUID with which text starts, if there is one.
func (e *Encoder) appendRawUUID(text []byte) (isUUID bool) {
	return len(text) >= uuidTextBytes && e.decodeUUID((*[uuidTextBytes]byte)(text))
}

func (e *Encoder) decodeUUID(text *[uuidTextBytes]byte) (isUUID bool) {
	if text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	e.raw = slices.Grow(e.raw, uuidBytes)
	value, commonClasses := e.raw[len(e.raw):][:uuidBytes], byte(classHexadecimal)
	for index, offset := range &uuidDigitOffsets {
		high, low := characterClasses[text[offset]], characterClasses[text[offset+1]]
		value[index], commonClasses = high<<4|low&digitValueMask, commonClasses&high&low
	}
	if commonClasses != 0 {
		e.raw = e.raw[:len(e.raw)+uuidBytes]
	}
	return commonClasses != 0
}

func appendUUID(target, value []byte) []byte {
	target = append(target, "00000000-0000-0000-0000-000000000000"...)
	text := (*[uuidTextBytes]byte)(target[len(target)-uuidTextBytes:])
	for index, offset := range &uuidDigitOffsets {
		text[offset], text[offset+1] = hexadecimalDigits[value[index]>>4], hexadecimalDigits[value[index]&digitValueMask]
	}
	return target
}

func appendDecimal(target []byte, value uint64, paddedLength int) []byte {
	var buffer [maxDecimalDigits + 1]byte
	digits := strconv.AppendUint(buffer[:0], value, 10)
	for range paddedLength - len(digits) {
		target = append(target, '0')
	}
	return append(target, digits...)
}
