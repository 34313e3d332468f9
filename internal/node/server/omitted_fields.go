package server

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// isOmittedFromJSON reports whether the JSON encoding of a response leaves out field of message. Zero amounts, false
// and empty lists are values, and so is an empty key; any other empty string means absence.
func isOmittedFromJSON(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	transaction, _ := message.Interface().(*reprisev1.Transaction)
	switch {
	case transaction.GetExpired() && field.Name() == "result":
		return true
	case message.Has(field):
		return false
	case field.HasPresence() || field.IsMap() || field.Name() == "expired" || field.Name() == "interventions":
		return true
	case field.IsList():
		return false
	case field.Kind() == protoreflect.StringKind:
		return field.Name() != "key"
	}
	return field.Kind() == protoreflect.BytesKind
}
