package server

import "google.golang.org/protobuf/reflect/protoreflect"

// isOmittedFromJSON reports whether the JSON encoding of a response leaves out field of message. Zero amounts, false
// and empty lists are values, and so is an empty key; any other empty string means absence.
func isOmittedFromJSON(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	switch {
	case message.Has(field) || field.IsList():
		return false
	case field.HasPresence() || field.Name() == "expired":
		return true
	case field.Kind() == protoreflect.StringKind:
		return field.Name() != "key"
	}
	return field.Kind() == protoreflect.BytesKind
}
