package payload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// unmarshalItem decodes root with encoding/json. It refuses two names for one field or key, of which encoding/json
// would use the later one, because a payload does not keep their order.
func unmarshalItem(root item, target any, strict bool) error {
	var err error
	if text := appendJSON(make([]byte, 0, 2*len(root.encoded)), root); strict {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(target)
	} else {
		err = json.Unmarshal(text, target)
	}
	if err == nil && !hasSimilarNames(root) && !getTraits(reflect.TypeOf(target)).hasParsedKeys {
		return nil
	}
	locator := errorLocator{refusesUnknownFields: strict && err != nil, checksValues: err != nil}
	return cmp.Or(locator.checkItem(root, reflect.TypeOf(target)), trimLibraryPrefix(err))
}

// hasSimilarNames reports whether an object in value has two names that are equal apart from letter case.
func hasSimilarNames(value item) bool {
	if value.major == majorMap && len(value.children) > 2 {
		names := make([]string, 0, len(value.children)/2)
		for name := range value.visitMembers {
			names = append(names, foldName(name))
		}
		slices.Sort(names)
		if len(slices.Compact(names)) < len(names) {
			return true
		}
	}
	return slices.ContainsFunc(value.children, hasSimilarNames)
}

// errorLocator walks an item together with a Go type. It finds two names for one field, and the path and the value
// that an error of encoding/json omits.
type errorLocator struct {
	refusesUnknownFields, checksValues bool
}

func (l errorLocator) checkItem(value item, target reflect.Type) error {
	target = removePointers(target)
	switch kind := target.Kind(); {
	case hasCustomDecoding(target):
	case value.major == majorMap && kind == reflect.Struct:
		return l.checkFields(value, target)
	case value.major == majorMap && kind == reflect.Map:
		return l.checkEntries(value, target)
	case value.major == majorArray && (kind == reflect.Slice || kind == reflect.Array):
		for index, element := range value.children {
			if err := l.checkItem(element, target.Elem()); err != nil {
				return WithIndex(err, index)
			}
		}
		return nil
	}
	if !l.checksValues {
		if value.major == majorMap && target.Kind() == reflect.Struct {
			return l.checkFields(value, target) // Most methods UnmarshalJSON of a struct decode its fields.
		}
		return nil
	}
	return checkValue(value, target)
}

func (l errorLocator) checkFields(object item, target reflect.Type) error {
	isSeen := map[string]bool{}
	for name, value := range object.visitMembers {
		var err error
		fieldName, field := findField(target, name, "json")
		switch {
		case field.Type == nil && l.refusesUnknownFields:
			err = errUnknownField
		case field.Type == nil:
		case isSeen[fieldName]:
			err = errDuplicate
		case !slices.Contains(strings.Split(field.Tag.Get("json"), ",")[1:], "string"):
			err = l.checkItem(value, field.Type)
		case l.checksValues:
			text := append(appendJSON(append(appendJSONString([]byte("{"), name), ':'), value), '}')
			if json.Unmarshal(text, reflect.New(target).Interface()) != nil {
				err = newMismatchError(value, "a string that contains a value of type "+field.Type.String())
			}
		}
		if err != nil {
			return WithField(err, name)
		}
		isSeen[fieldName] = true
	}
	return nil
}

func (l errorLocator) checkEntries(object item, target reflect.Type) error {
	keys, isParsed := reflect.New(reflect.MapOf(target.Key(), reflect.TypeFor[int]())), isParsedKey(target.Key())
	for name, value := range object.visitMembers {
		text := append(appendJSONString([]byte("{"), name), ":0}"...)
		keyCount := keys.Elem().Len()
		if isParsed && json.Unmarshal(text, keys.Interface()) != nil {
			if !l.checksValues {
				continue // A method UnmarshalJSON of the enclosing struct has accepted the name.
			}
			expected := "a key of type " + target.Key().String()
			if isInteger(target.Key()) && !hasCustomDecoding(target.Key()) {
				expected = "an integer"
			}
			return WithField(fmt.Errorf("expected %s, got %q", expected, Abbreviate(name)), name)
		}
		if isParsed && keys.Elem().Len() == keyCount {
			return WithField(errDuplicate, name)
		}
		if err := l.checkItem(value, target.Elem()); err != nil {
			return WithField(err, name)
		}
	}
	return nil
}

func checkValue(value item, target reflect.Type) error {
	text := appendJSON(nil, value)
	err := json.Unmarshal(text, reflect.New(target).Interface())
	isNumber, isFloat := text[0] == '-' || text[0] >= '0' && text[0] <= '9', reflect.Zero(target).CanFloat()
	switch {
	case err == nil:
		return nil
	case hasCustomDecoding(target):
		return newInvalidValueError(value, target, err)
	case isNumber && (isFloat || isInteger(target) && !bytes.ContainsAny(text, ".eE")):
		return fmt.Errorf("%s does not fit in %s", describeItem(value), target.Kind())
	case isNumber && isInteger(target):
		return fmt.Errorf("%w; write it without a fraction or exponent", newMismatchError(value, "an integer"))
	case isInteger(target):
		return newMismatchError(value, "an integer")
	case isFloat || target == reflect.TypeFor[json.Number]():
		return newMismatchError(value, "a number")
	case target.Kind() == reflect.Slice && target.Elem().Kind() == reflect.Uint8:
		return newMismatchError(value, "base64 text")
	}
	return newKindError(value, target)
}

// isProtocol1Form reports whether a Go client of protocol 1 writes root for a value of valueType, apart from fields
// that only one of them has. A number is that for a field with the tag option "string", but not for a time.Time.
func isProtocol1Form(root item, valueType reflect.Type, strict bool) bool {
	value := reflect.New(valueType).Interface()
	if unmarshalCBOR(root.encoded, value, strict) != nil {
		return false
	}
	data, err := appendCBOR(nil, value)
	if err != nil {
		return false
	}
	written, _ := parseItem(data)
	return haveEqualMembers(root, written)
}

// haveEqualMembers compares two items without the members, at any depth, that only one of them has.
func haveEqualMembers(a, b item) bool {
	if a.major == majorArray && b.major == majorArray {
		return slices.EqualFunc(a.children, b.children, haveEqualMembers)
	}
	if a.major != majorMap || b.major != majorMap {
		return bytes.Equal(a.encoded, b.encoded)
	}
	counterparts := matchMembers(a, b)
	for name, value := range a.visitMembers {
		if counterpart, exists := counterparts[name]; exists && !haveEqualMembers(value, counterpart) {
			return false
		}
	}
	return true
}
