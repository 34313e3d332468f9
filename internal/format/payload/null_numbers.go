package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// CheckNullNumbers returns an error if data has null where T has a number. Decoding leaves that number zero, and
// JavaScript writes null for NaN. Recorded values may have it, so this check is only for new ones.
func (Codec[T]) CheckNullNumbers(data []byte) error {
	parts := Split(data)
	if len(parts.JSON) == 0 && bytes.IndexByte(parts.CBOR, majorSimple<<5|infoNull) < 0 &&
		bytes.IndexByte(parts.CBOR, majorSimple<<5|infoUndefined) < 0 {
		return nil
	}
	root, err := parts.parseValue()
	if err != nil {
		return err
	}
	return visitTypedItems(root, reflect.TypeFor[T](), checkNullNumber)
}

func checkNullNumber(value item, valueType reflect.Type) error {
	isNull := value.isNull() || value.major == majorSimple && value.info == infoUndefined
	if isNull && (isInteger(valueType) || reflect.Zero(valueType).CanFloat() || valueType == reflect.TypeFor[json.Number]()) {
		return newMismatchError(value, "a number")
	}
	return nil
}

// visitTypedItems calls check for value and then for its descendants, each with the type into which it decodes, until
// the first error. It skips the types that decode themselves.
func visitTypedItems(value item, valueType reflect.Type, check func(item, reflect.Type) error) error {
	target := removePointers(valueType)
	if hasCustomDecoding(target) {
		return nil
	}
	if err := check(value, valueType); err != nil {
		return err
	}
	switch {
	case value.major == majorArray && hasElements(target):
		for index, element := range value.children {
			if err := visitTypedItems(element, target.Elem(), check); err != nil {
				return WithIndex(err, index)
			}
		}
	case value.major == majorMap:
		for name, member := range value.visitMembers {
			if memberType := findMemberType(target, name); memberType != nil {
				if err := visitTypedItems(member, memberType, check); err != nil {
					return WithField(err, name)
				}
			}
		}
	}
	return nil
}

// findMemberType returns the type into which container decodes the member name, or nil.
func findMemberType(container reflect.Type, name string) reflect.Type {
	if container.Kind() == reflect.Map {
		return container.Elem()
	}
	if container.Kind() == reflect.Struct {
		if member := getStructLayout(container).findMember(name, false); member != nil {
			return member.Type
		}
	}
	return nil
}
