package readingcheck

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"reflect"
)

// This file reads the descriptors that package reflect uses, which a stripped executable also has. The offsets are
// those of StructType and StructField in Go's package internal/abi, on a 64-bit platform.
const (
	wordBytes = 8

	typeFlagsOffset, typeKindOffset, typeFieldsOffset = 20, 23, 56
	structTypeBytes, uncommonTypeBytes, fieldBytes    = 80, 16, 24
	hasUncommonTypeFlag, kindMask                     = 1, 31
	nameHasTagFlag                                    = 2

	// maxFieldCount bounds the work for an executable that is not from the Go linker.
	maxFieldCount = 1 << 18
	maxNameBytes  = 1 << 10
)

type declaredField struct {
	name string
	tag  reflect.StructTag
}

// executableImage addresses an ELF file by virtual address.
type executableImage struct {
	content []byte
	file    *elf.File
	// relocations has the pointers of a position-independent executable, by their addresses.
	relocations map[uint64]uint64
}

// readStructTypes returns the fields of each struct type in a Go executable.
func readStructTypes(content []byte) (structs [][]declaredField, err error) {
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	image, fieldCount := executableImage{content, file, map[uint64]uint64{}}, 0
	if section := file.SectionByType(elf.SHT_RELA); section != nil {
		entries, _ := section.Data()
		for ; len(entries) >= 3*wordBytes; entries = entries[3*wordBytes:] {
			image.relocations[file.ByteOrder.Uint64(entries)] = file.ByteOrder.Uint64(entries[2*wordBytes:])
		}
	}
	for _, segment := range file.Progs {
		if segment.Type != elf.PT_LOAD {
			continue
		}
		data := image.readBytes(segment.Vaddr)
		for offset := 0; offset+structTypeBytes <= len(data) && fieldCount <= maxFieldCount; offset += wordBytes {
			if reflect.Kind(data[offset+typeKindOffset]&kindMask) != reflect.Struct {
				continue
			}
			if fields := image.readFields(segment.Vaddr+uint64(offset), data[offset+typeFlagsOffset]); fields != nil {
				structs, fieldCount = append(structs, fields), fieldCount+len(fields)
			}
		}
	}
	if len(structs) == 0 || fieldCount > maxFieldCount {
		return nil, errors.New("it has no type descriptors in the format of a 64-bit Go executable")
	}
	return structs, nil
}

// readBytes returns the content from address to the end of its segment.
func (e executableImage) readBytes(address uint64) []byte {
	for _, segment := range e.file.Progs {
		size := uint64(len(e.content))
		if segment.Type == elf.PT_LOAD && address-segment.Vaddr < segment.Filesz &&
			segment.Off <= size && segment.Filesz <= size-segment.Off {
			return e.content[segment.Off:][address-segment.Vaddr : segment.Filesz]
		}
	}
	return nil
}

func (e executableImage) readWord(address uint64) uint64 {
	word, isRelocated := e.relocations[address]
	if data := e.readBytes(address); !isRelocated && len(data) >= wordBytes {
		return e.file.ByteOrder.Uint64(data)
	}
	return word
}

// readFields returns nil unless address has a struct's descriptor, whose slice of fields points right behind it.
func (e executableImage) readFields(address uint64, typeFlags byte) (fields []declaredField) {
	fieldsAddress, header := address+structTypeBytes, address+typeFieldsOffset
	if typeFlags&hasUncommonTypeFlag != 0 {
		fieldsAddress += uncommonTypeBytes
	}
	count := e.readWord(header + wordBytes)
	if e.readWord(header) != fieldsAddress || e.readWord(header+2*wordBytes) != count || count > maxFieldCount {
		return nil
	}
	for index := range count {
		encoded := e.readBytes(e.readWord(fieldsAddress + index*fieldBytes))
		if len(encoded) == 0 {
			return nil
		}
		name, rest := cutString(encoded[1:])
		var tag string
		if encoded[0]&nameHasTagFlag != 0 {
			tag, _ = cutString(rest)
		}
		fields = append(fields, declaredField{name, reflect.StructTag(tag)})
	}
	return fields
}

// cutString returns up to maxNameBytes of the string that data begins with, after its length.
func cutString(data []byte) (text string, rest []byte) {
	length, headerBytes := binary.Uvarint(data)
	if headerBytes <= 0 || length > uint64(len(data)-headerBytes) {
		return "", nil
	}
	return string(data[headerBytes:][:min(length, maxNameBytes)]), data[headerBytes:][length:]
}
