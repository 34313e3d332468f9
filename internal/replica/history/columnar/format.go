package columnar

// Format tells the encoder how to parse a byte string. A wrong format costs space, but loses nothing. Readers need no
// format, so a field's format may change between releases. The zero value is Text.
type Format struct {
	kind formatKind
	// fields has the formats of a message's length-delimited fields.
	fields *FieldFormats
}

type formatKind uint8

const (
	kindText formatKind = iota
	kindSymbol
	kindRandom
	kindPayload
	kindMessage
)

// The formats other than those of NewMessageFormat.
var (
	// Text may contain decimal numbers, hexadecimal numbers and UUIDs.
	Text = Format{kind: kindText}
	// Symbol has few distinct values.
	Symbol = Format{kind: kindSymbol}
	// Random is short and incompressible, like a hash or a signature.
	Random = Format{kind: kindRandom}
	// Payload is a CBOR array, map or tagged value, or else Text.
	Payload = Format{kind: kindPayload}
)

// FieldFormats has the formats of a protobuf message's length-delimited fields, by field number.
type FieldFormats = [maxFieldNumber + 1]Format

// NewMessageFormat returns the format of a protobuf message.
func NewMessageFormat(fields FieldFormats) Format { return Format{kind: kindMessage, fields: &fields} }
