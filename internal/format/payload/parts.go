package payload

import (
	"errors"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// Encoding selects the rules by which a payload is decoded. The values are those of reprisev1.PayloadEncoding.
type Encoding int32

// The encodings.
const (
	// EncodingProtocol1 is written by workers of protocol 1, and by nodes below format version 3. It is decoded as
	// those workers decode it, so that their records replay.
	EncodingProtocol1 Encoding = iota
	// EncodingJSON is decoded by encoding/json.
	EncodingJSON
	// EncodingCBOR is the CBOR of a client that names no encoding. It is decoded like EncodingJSON, but may also have
	// the forms that a Go client of protocol 1 writes for the target's type.
	EncodingCBOR
)

// A header is the head of the CBOR tag 0xE5A0 + encoding, or 0xE5A0 + hasJSONPart. The latter's content is an array
// of two items: the JSON part as a byte string, and the CBOR part.
const (
	headerBytes = 3
	headerStart = "\xd9\xe5"
	headerBase  = 0xa0
	hasJSONPart = 3
	pairHead    = majorArray<<5 | 2
)

// Parts are the components of a payload.
type Parts struct {
	Encoding Encoding
	// CBOR is all that workers and clients of protocol 1 get.
	CBOR []byte
	// JSON is the value as text. It is empty if CBOR converts to that text, and unless Encoding is EncodingJSON.
	JSON []byte
}

// Split returns the parts of data, which they alias. Data without a well-formed header has EncodingProtocol1.
func Split(data []byte) Parts {
	if len(data) <= headerBytes || string(data[:len(headerStart)]) != headerStart {
		return Parts{CBOR: data}
	}
	switch kind, content := Encoding(data[len(headerStart)])-headerBase, data[headerBytes:]; {
	case kind == EncodingJSON || kind == EncodingCBOR:
		return Parts{Encoding: kind, CBOR: content}
	case kind == hasJSONPart && content[0] == pairHead && hasCompleteHead(content[1:]):
		if text, rest := readHead(content[1:]); text.major == majorBytes && text.argument < uint64(len(rest)) {
			return Parts{Encoding: EncodingJSON, JSON: rest[:text.argument], CBOR: rest[text.argument:]}
		}
	}
	return Parts{CBOR: data}
}

func hasCompleteHead(data []byte) bool {
	return len(data) > 0 && (data[0]&31 < infoOneByte || len(data) > 1<<(data[0]&31-infoOneByte))
}

// Join is the inverse of Split.
func (p Parts) Join() []byte {
	if p.Encoding == EncodingProtocol1 || len(p.CBOR) == 0 {
		return p.CBOR
	}
	if len(p.JSON) == 0 {
		return append(newHeader(p.Encoding, len(p.CBOR)), p.CBOR...)
	}
	const maxHeadBytes = 1 + 9
	data := append(newHeader(hasJSONPart, maxHeadBytes+len(p.JSON)+len(p.CBOR)), pairHead)
	return append(appendString(data, majorBytes, p.JSON), p.CBOR...)
}

func newHeader(kind Encoding, contentBytes int) []byte {
	return appendHeader(make([]byte, 0, headerBytes+contentBytes), kind)
}

func appendHeader(data []byte, kind Encoding) []byte {
	return append(append(data, headerStart...), headerBase+byte(kind))
}

// Validate checks that each part is empty or one well-formed value, with text in valid UTF-8 and at most
// limits.MaxPayloadDepth levels of nesting. The caller checks the size of CBOR.
func (p Parts) Validate() error {
	switch {
	case p.Encoding < EncodingProtocol1 || p.Encoding > EncodingCBOR:
		return fmt.Errorf("encoding %d is unknown", p.Encoding)
	case len(p.CBOR) >= len(headerStart) && string(p.CBOR[:len(headerStart)]) == headerStart:
		return errors.New("the CBOR tags 0xE500 to 0xE5FF are reserved")
	case len(p.JSON) == 0:
		return validateCBOR(p.CBOR)
	case p.Encoding != EncodingJSON || len(p.CBOR) == 0:
		return errors.New("json requires cbor and PAYLOAD_ENCODING_JSON")
	}
	if err := p.checkJSONSize(); err != nil {
		return err
	}
	if _, err := (&jsonConverter{keepsLiterals: true}).convertText(p.JSON); err != nil {
		return err
	}
	return validateCBOR(p.CBOR)
}

func (p Parts) checkJSONSize() error {
	if len(p.JSON) > limits.MaxPayloadJSONBytes {
		return fmt.Errorf("the value has %d bytes as JSON; the limit is %d", len(p.JSON), limits.MaxPayloadJSONBytes)
	}
	return nil
}

// parseValue returns the item that has the payload's meaning: that of JSON, or else that of CBOR, or else null.
func (p Parts) parseValue() (item, error) {
	root, err := p.parseStoredValue()
	if p.Encoding == EncodingCBOR {
		widenFloats(&root)
	}
	return root, err
}

// widenFloats gives each 32-bit float the digits of its exact value. A client may write any number that fits in 32 bits
// so, whereas Marshal does it only for a float32, which means its shortest digits.
func widenFloats(value *item) {
	if number, isFloat := value.getFloat(); isFloat {
		value.info, value.argument = infoFloat64, math.Float64bits(number)
	}
	for index := range value.children {
		widenFloats(&value.children[index])
	}
}

// parseStoredValue is parseValue without widenFloats.
func (p Parts) parseStoredValue() (item, error) {
	if len(p.JSON) > 0 {
		return parseJSON(p.JSON)
	}
	if len(p.CBOR) == 0 {
		return item{head: head{major: majorSimple, info: infoNull}}, nil
	}
	if err := validateCBOR(p.CBOR); err != nil {
		return item{}, err
	}
	root, _ := parseItem(p.CBOR)
	return root, nil
}
