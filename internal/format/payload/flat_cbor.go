package payload

import (
	"encoding/binary"
	"reflect"
)

func (f *flatStruct) appendPayload(data []byte, source structPointer) ([]byte, bool) {
	fieldCount := uint64(0)
	for index := range f.sortedFields {
		if field := &f.sortedFields[index]; !field.omitEmpty || !field.isZero(source) {
			fieldCount++
		}
	}
	data = appendHead(appendHeader(data, EncodingJSON), majorMap, fieldCount)
	for index := range f.sortedFields {
		field := &f.sortedFields[index]
		if field.omitEmpty && field.isZero(source) {
			continue
		}
		data = append(data, field.cborKey...)
		switch field.kind {
		case reflect.String:
			text := field.getString(source)
			if !IsValidText(text) {
				return nil, false
			}
			data = appendString(data, majorText, text)
		case reflect.Bool:
			data = appendHead(data, majorSimple, infoFalse+field.getBits(source))
		case reflect.Uint:
			data = appendHead(data, majorUnsigned, field.getBits(source))
		default:
			if number := field.getSigned(source); number < 0 {
				data = appendHead(data, majorNegative, uint64(^number))
			} else {
				data = appendHead(data, majorUnsigned, uint64(number))
			}
		}
	}
	return data, true
}

func (f *flatStruct) decodeCBOR(data []byte, target structPointer, arena *StringArena) bool {
	memberCount, headBytes := readArgument(data)
	if headBytes == 0 || data[0]>>5 != majorMap {
		return false
	}
	data = data[headBytes:]
	var seenFields uint64
	index := -1
	for range memberCount {
		index = f.findCBORKey(data, index+1)
		if index < 0 || seenFields&(1<<index) != 0 {
			return false
		}
		seenFields |= 1 << index
		field := &f.sortedFields[index]
		data = data[len(field.cborKey):]
		valueBytes := field.decodeCBORValue(data, target, arena)
		if valueBytes == 0 {
			return false
		}
		data = data[valueBytes:]
	}
	return len(data) == 0
}

// findCBORKey returns the index in sortedFields of the key at the start of data, or -1. The search begins at
// expectedIndex, which is the result for deterministic CBOR without omitted fields.
func (f *flatStruct) findCBORKey(data []byte, expectedIndex int) int {
	index := expectedIndex
	for range f.sortedFields {
		if index == len(f.sortedFields) {
			index = 0
		}
		if hasPrefix(data, f.sortedFields[index].cborKey) {
			return index
		}
		index++
	}
	return -1
}

// decodeCBORValue stores the item at the start of data in the field. It returns the item's size, or 0 on failure.
func (f *flatField) decodeCBORValue(data []byte, target structPointer, arena *StringArena) int {
	argument, headBytes := readArgument(data)
	if headBytes == 0 {
		return 0
	}
	switch major := data[0] >> 5; {
	case major <= majorNegative:
		if f.setInteger(target, argument, major == majorNegative) {
			return headBytes
		}
	case major == majorText && f.kind == reflect.String && argument <= uint64(len(data)-headBytes):
		if text := data[headBytes:][:argument]; isValidUTF8(text) {
			f.setString(target, arena.CopyBytes(text))
			return headBytes + len(text)
		}
	case f.kind == reflect.Bool && (data[0] == majorSimple<<5|infoFalse || data[0] == majorSimple<<5|infoTrue):
		f.setBits(target, argument-infoFalse)
		return headBytes
	}
	return 0
}

// readArgument returns the argument and the size of the head at the start of data. The size is 0 if the head is
// truncated, reserved or of indefinite length.
func readArgument(data []byte) (argument uint64, headBytes int) {
	if len(data) == 0 {
		return 0, 0
	}
	switch info := data[0] & 31; {
	case info < infoOneByte:
		return uint64(info), 1
	case info == infoOneByte && len(data) > 1:
		return uint64(data[1]), 2
	case info == infoOneByte+1 && len(data) > 2:
		return uint64(binary.BigEndian.Uint16(data[1:])), 3
	case info == infoOneByte+2 && len(data) > 4:
		return uint64(binary.BigEndian.Uint32(data[1:])), 5
	case info == infoOneByte+3 && len(data) > 8:
		return binary.BigEndian.Uint64(data[1:]), 9
	}
	return 0, 0
}
