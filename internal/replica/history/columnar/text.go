package columnar

import (
	"encoding/binary"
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
	// Multiplying a byte by eachByte repeats it throughout a word.
	eachByte = 0x0101010101010101
)

// The flags in characterClasses.
const (
	classDecimal = 1 << iota
	classHexadecimal
	classWord
)

var characterClasses = func() (classes [256]byte) {
	for letter := range 26 {
		classes['a'+letter], classes['A'+letter] = classWord, classWord
	}
	for value, digit := range []byte(hexadecimalDigits) {
		classes[digit] = classWord | classHexadecimal
		if value < 10 {
			classes[digit] |= classDecimal
		}
	}
	return classes
}()

// emitText makes variables of the words that are numbers or UUIDs, and strings of what is between them.
func (t *tokenizer) emitText(text []byte) {
	if t.emitReference(text) {
		return
	}
	if len(text) > maxTextBytes {
		t.emitString(stringLong, text)
		return
	}
	for len(text) > 0 {
		start, word := findVariableWord(text)
		t.emitString(stringBeforeWord, text[:start])
		if start < len(text) {
			t.tokens = append(t.tokens, word)
		}
		text = text[start+len(word.text):]
	}
}

// findVariableWord returns the first number or UUID in text and its offset, or len(text).
func findVariableWord(text []byte) (start int, word token) {
	for start < len(text) {
		if decodeUUID(new([uuidBytes]byte), text[start:]) {
			return start, token{opUUID, uuidBytes, text[start:][:uuidTextBytes]}
		}
		end, commonClasses := start, byte(classDecimal|classHexadecimal)
		for ; end < len(text) && characterClasses[text[end]] != 0; end++ {
			commonClasses &= characterClasses[text[end]]
		}
		switch length := end - start; {
		case commonClasses&classDecimal != 0 && length > 0 && length <= maxDecimalDigits:
			paddedLength := getBit(text[start] == '0' && length > 1) * uint64(length)
			return start, token{opDecimal, byte(paddedLength), text[start:end]}
		case commonClasses&classHexadecimal != 0 && length >= minHexadecimalDigits && length%2 == 0:
			return start, token{opHexadecimal, byte(length / 2), text[start:end]}
		}
		start = end + 1
	}
	return len(text), token{}
}

// matchDecimal matches all leading digits of text, if appendDecimal reproduces them.
func matchDecimal(text []byte, paddedLength int) (value uint64, length int) {
	for ; length < len(text) && text[length]-'0' < 10; length++ {
		value = 10*value + uint64(text[length]-'0')
	}
	minLength := max(paddedLength, 1)
	if length < minLength || length > maxDecimalDigits || text[0] == '0' && length > minLength {
		return 0, mismatch
	}
	return value, length
}

func (m *matcher) matchHexadecimal(text []byte, byteCount int) (length int) {
	isOtherCharacter := func(character byte) bool { return characterClasses[character]&classHexadecimal == 0 }
	if len(text) < 2*byteCount || slices.ContainsFunc(text[:2*byteCount], isOtherCharacter) {
		return mismatch
	}
	m.raw, _ = hex.AppendDecode(m.raw, text[:2*byteCount]) // The digits have been checked.
	return 2 * byteCount
}

func (m *matcher) matchUUID(text []byte) (length int) {
	m.raw = slices.Grow(m.raw, uuidBytes)
	if !decodeUUID((*[uuidBytes]byte)(m.raw[len(m.raw):][:uuidBytes]), text) {
		return mismatch
	}
	m.raw = m.raw[:len(m.raw)+uuidBytes]
	return uuidTextBytes
}

// decodeUUID reports whether text starts with a UUID in lower case. Otherwise value is arbitrary.
func decodeUUID(value *[uuidBytes]byte, text []byte) (isUUID bool) {
	return len(text) >= uuidTextBytes && decodeUUIDText(value, (*[uuidTextBytes]byte)(text))
}

func decodeUUIDText(value *[uuidBytes]byte, text *[uuidTextBytes]byte) (isUUID bool) {
	if text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	order := binary.LittleEndian
	for index, digits := range [...]uint64{
		order.Uint64(text[0:]), uint64(order.Uint32(text[9:])) | uint64(order.Uint32(text[14:]))<<32,
		uint64(order.Uint32(text[19:])) | uint64(order.Uint32(text[24:]))<<32, order.Uint64(text[28:]),
	} {
		decoded, isValid := decodeHexadecimalWord(digits)
		if !isValid {
			return false
		}
		order.PutUint32(value[4*index:], decoded)
	}
	return true
}

// decodeHexadecimalWord decodes eight lower-case digits at once. They are valid if encoding the result restores them.
func decodeHexadecimalWord(digits uint64) (decoded uint32, isValid bool) {
	nibbles := (digits&(0x0f*eachByte) + 9*(digits>>6&eachByte)) & (0x0f * eachByte)
	pairs := (nibbles<<4 | nibbles>>8) & 0x00ff00ff00ff00ff
	pairs = (pairs | pairs>>8) & 0x0000ffff0000ffff
	return uint32(pairs | pairs>>16), formatNibbles(nibbles) == digits
}

func encodeHexadecimalWord(value []byte) (digits uint64) {
	pairs := uint64(binary.LittleEndian.Uint32(value))
	pairs = (pairs | pairs<<16) & 0x0000ffff0000ffff
	pairs = (pairs | pairs<<8) & 0x00ff00ff00ff00ff
	return formatNibbles((pairs>>4 | pairs<<8) & (0x0f * eachByte))
}

// formatNibbles replaces each byte, which is below 16, by its hexadecimal digit.
func formatNibbles(nibbles uint64) (digits uint64) {
	letterFlags := (nibbles + 6*eachByte) >> 4 & eachByte
	return nibbles + '0'*eachByte + ('a'-'0'-10)*letterFlags
}

func appendUUID(target, value []byte) []byte {
	target = append(target, "00000000-0000-0000-0000-000000000000"...)
	text, order := (*[uuidTextBytes]byte)(target[len(target)-uuidTextBytes:]), binary.LittleEndian
	second, third := encodeHexadecimalWord(value[4:]), encodeHexadecimalWord(value[8:])
	order.PutUint64(text[0:], encodeHexadecimalWord(value))
	order.PutUint32(text[9:], uint32(second))
	order.PutUint32(text[14:], uint32(second>>32))
	order.PutUint32(text[19:], uint32(third))
	order.PutUint32(text[24:], uint32(third>>32))
	order.PutUint64(text[28:], encodeHexadecimalWord(value[12:]))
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
