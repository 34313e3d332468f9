package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strconv"
)

// CheckNullNumbers returns an error if data has null where T has a number. Decoding leaves that number zero, and
// JavaScript writes null for NaN. Recorded values may have it, so this check is only for new ones.
func (Codec[T]) CheckNullNumbers(data []byte) error {
	parts := Split(data)
	if len(parts.JSON) == 0 && bytes.IndexByte(parts.CBOR, majorSimple<<5|infoNull) < 0 &&
		bytes.IndexByte(parts.CBOR, majorSimple<<5|infoUndefined) < 0 && !bytes.Contains(parts.CBOR, []byte("null")) {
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
	// For a field with the tag option "string", encoding/json also takes this text for null.
	isQuotedNull := value.major == majorText && string(value.content) == "null"
	if (isNull || isQuotedNull) && isPlainNumber(valueType) || isNull && hasCustomDecoding(valueType) && decodesNullAsZero(valueType) {
		return newMismatchError(value, "a number")
	}
	return nil
}

func isPlainNumber(valueType reflect.Type) bool {
	return (isInteger(valueType) || reflect.Zero(valueType).CanFloat() || valueType == reflect.TypeFor[json.Number]()) &&
		!hasCustomDecoding(valueType)
}

// decodesNullAsZero reports whether null decodes to a value whose encoding is the number 0, with or without quotes.
// That holds for a big.Int and for most decimal types, but not for a time or a type that can represent null.
func decodesNullAsZero(valueType reflect.Type) bool {
	defer func() { _ = recover() }() // A method that panics for the zero value does not encode a number.
	value := reflect.New(valueType).Interface()
	if json.Unmarshal([]byte("null"), value) != nil {
		return false // Decoding reports it.
	}
	text, _ := json.Marshal(value) // ParseFloat refuses the empty result of a failure.
	number, err := strconv.ParseFloat(string(bytes.Trim(text, `"`)), 64)
	return err == nil && number == 0
}

// visitTypedItems calls check for value and then for its descendants, each with the type into which it decodes, until
// the first error. It skips the descendants within an interface and within a type that decodes itself.
func visitTypedItems(value item, valueType reflect.Type, check func(item, reflect.Type) error) error {
	for value.major == majorTag && value.getInteger() == nil {
		value = value.children[0] // Decoding drops the tag.
	}
	target := removePointers(valueType)
	if err := check(value, valueType); err != nil || hasCustomDecoding(target) {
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
