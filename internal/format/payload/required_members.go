package payload

import (
	"errors"
	"reflect"
	"slices"
	"strings"
)

// CheckRequiredMembers returns an error if the JSON text lacks a member of a struct in T. Members are optional if their fields
// are pointers, or have omitempty or omitzero, but the outermost struct needs at least one member.
func (Codec[T]) CheckRequiredMembers(text []byte) error {
	root, err := parseReply(text)
	if err != nil {
		return err
	}
	if root.isNull() {
		return newMismatchError(root, "a value")
	}
	isOutermost := true
	return visitTypedItems(root, reflect.TypeFor[T](), func(value item, valueType reflect.Type) (err error) {
		if target := removePointers(valueType); value.major == majorMap && target.Kind() == reflect.Struct && !hasCustomDecoding(target) {
			err = getStructLayout(target).checkPresence(value, isOutermost)
		}
		isOutermost = false
		return err
	})
}

// checkPresence counts null as a value only for a slice or a map, which encoding/json encodes so if it is nil.
func (l *structLayout) checkPresence(object item, needsMember bool) error {
	isPresent := map[string]bool{}
	for name, value := range object.visitMembers {
		if member := l.findMember(name, false); member != nil && (!value.isNull() || hasElements(member.Type)) {
			isPresent[member.Name] = true
		}
	}
	for _, member := range l.members {
		if !isPresent[member.Name] && (!member.isOptional() || needsMember && len(isPresent) == 0) {
			return WithField(errors.New("it is missing"), member.Name)
		}
	}
	return nil
}

func (m structMember) isOptional() bool {
	options := strings.Split(m.Tag.Get("json"), ",")[1:]
	return m.Type.Kind() == reflect.Pointer || slices.Contains(options, "omitempty") || slices.Contains(options, "omitzero")
}
