package payload

import (
	"reflect"
	"unsafe"
)

// structPointer is the address of a flat struct. This file has the package's only uses of unsafe.
//
// Invariant: a flatField is used only with a pointer to the struct type whose reflect.StructField gave its offset and
// size. The string accessors require the kind reflect.String, and the others any other kind.
type structPointer struct {
	address unsafe.Pointer
}

func newStructPointer[T any](value *T) structPointer { return structPointer{unsafe.Pointer(value)} }

// getStructPointer returns the address of value, or that of a copy if value is not addressable.
func getStructPointer(value reflect.Value) structPointer {
	if value.CanAddr() {
		return structPointer{value.Addr().UnsafePointer()}
	}
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	return structPointer{pointer.UnsafePointer()}
}

type flatField struct {
	name         string
	offset, size uintptr
	kind         reflect.Kind // The result of getFlatKind.
	omitEmpty    bool
	// cborKey is the encoded name. jsonKey is the quoted name and a colon.
	cborKey, jsonKey string
}

func (f *flatField) getString(source structPointer) string {
	return *(*string)(unsafe.Add(source.address, f.offset))
}

func (f *flatField) setString(target structPointer, text string) {
	*(*string)(unsafe.Add(target.address, f.offset)) = text
}

// getBits returns the zero-extended bits of an integer, or 0 or 1 for a boolean.
func (f *flatField) getBits(source structPointer) uint64 {
	switch address := unsafe.Add(source.address, f.offset); f.size {
	case 8:
		return *(*uint64)(address)
	case 4:
		return uint64(*(*uint32)(address))
	case 2:
		return uint64(*(*uint16)(address))
	default:
		return uint64(*(*uint8)(address))
	}
}

// setBits truncates bits to the size of the field. For a boolean, bits must be 0 or 1.
func (f *flatField) setBits(target structPointer, bits uint64) {
	switch address := unsafe.Add(target.address, f.offset); f.size {
	case 8:
		*(*uint64)(address) = bits
	case 4:
		*(*uint32)(address) = uint32(bits)
	case 2:
		*(*uint16)(address) = uint16(bits)
	default:
		*(*uint8)(address) = uint8(bits)
	}
}

func (f *flatField) getSigned(source structPointer) int64 {
	shift := 64 - 8*f.size
	return int64(f.getBits(source)<<shift) >> shift
}

// setInteger stores argument, or -1 - argument if isNegative. It reports whether the field can represent that value.
func (f *flatField) setInteger(target structPointer, argument uint64, isNegative bool) bool {
	valueBitCount := 8 * f.size
	if f.kind == reflect.Int {
		valueBitCount--
	} else if f.kind != reflect.Uint || isNegative {
		return false
	}
	if argument>>valueBitCount != 0 {
		return false
	}
	if isNegative {
		argument = ^argument
	}
	f.setBits(target, argument)
	return true
}

func (f *flatField) isZero(source structPointer) bool {
	if f.kind == reflect.String {
		return f.getString(source) == ""
	}
	return f.getBits(source) == 0
}
