package payload

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// maxIntegerDigits bounds the superlinear cost of parsing one integer.
const maxIntegerDigits = 1000

// DecodeJSON calls read with a decoder for text, and checks that read consumed all of it. The decoder
// refuses duplicate keys and invalid UTF-8 unless options allow them, and skips a leading byte order mark.
func DecodeJSON(text []byte, read func(*jsontext.Decoder) error, options ...jsontext.Options) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), options...)
	err := read(decoder)
	if err == nil && len(bytes.Trim(text[decoder.InputOffset():], " \t\r\n")) > 0 {
		return fmt.Errorf("malformed JSON at byte %d: unexpected data after the value", decoder.InputOffset())
	}
	if errors.Is(err, io.EOF) {
		return errors.New("malformed JSON at byte 0: the text is empty")
	}
	syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	if !isSyntaxError {
		return err
	}
	cause := Abbreviate(syntaxError.Err.Error())
	if errors.Is(err, jsontext.ErrDuplicateName) {
		cause = fmt.Sprintf("duplicate key %q", Abbreviate(syntaxError.JSONPointer.LastToken()))
	}
	described := fmt.Errorf("malformed JSON at byte %d: %s", syntaxError.ByteOffset, cause)
	if located, hasPath := err.(*fieldError); hasPath {
		return &fieldError{path: located.path, cause: described}
	}
	return described
}

// FromJSON converts one JSON value to a payload. Numbers keep their text.
func FromJSON(text []byte) ([]byte, error) {
	parts, err := splitJSON(text)
	if err != nil {
		return nil, err
	}
	return parts.Join(), nil
}

func splitJSON(text []byte) (parts Parts, err error) {
	err = DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		parts, err = new(jsonConverter).readParts(decoder)
		return err
	})
	return parts, err
}

func convertToCBOR(text []byte) ([]byte, error) { return new(jsonConverter).convertText(text) }

// ReadJSON converts the next value of a request's decoder from DecodeJSON. For a value above limits.MaxPayloadBytes it
// fails or omits the JSON part, so the caller must check the size of the CBOR part.
func ReadJSON(decoder *jsontext.Decoder) (Parts, error) {
	return (&jsonConverter{isLimited: true}).readParts(decoder)
}

func (c *jsonConverter) readParts(decoder *jsontext.Decoder) (Parts, error) {
	decoder.PeekKind() // From its first read on, the decoder's buffer is the whole text.
	unread, startOffset := decoder.UnreadBuffer(), decoder.InputOffset()
	data, err := c.appendValue(nil, decoder, limits.MaxPayloadDepth)
	if err != nil || !c.hasChangedNumber || c.isLimited && len(data) > limits.MaxPayloadBytes {
		return Parts{Encoding: EncodingJSON, CBOR: data}, err
	}
	root, err := parseJSON(bytes.TrimLeft(unread[:decoder.InputOffset()-startOffset], " \t\r\n:,"))
	if err != nil {
		return Parts{}, err
	}
	return Parts{Encoding: EncodingJSON, CBOR: data, JSON: appendJSON(nil, root)}, nil
}

// parseJSON returns the item for text, with majorLiteral for each number.
func parseJSON(text []byte) (item, error) {
	data, err := (&jsonConverter{keepsLiterals: true}).convertText(text)
	if err != nil {
		return item{}, err
	}
	root, _ := parseItem(data)
	markLiterals(&root)
	return root, nil
}

func markLiterals(value *item) {
	if value.major == majorBytes {
		value.major = majorLiteral
	}
	for index := range value.children {
		markLiterals(&value.children[index])
	}
}

// jsonConverter converts JSON to deterministic CBOR.
type jsonConverter struct {
	// keepsLiterals converts each number to a byte string of its text, a type that JSON has no other use for.
	keepsLiterals bool
	// hasChangedNumber reports that a converted number, such as 19.90, does not convert back to its text.
	hasChangedNumber bool
	// isLimited ends the conversion once valueCount, a lower bound of the CBOR's size, exceeds limits.MaxPayloadBytes.
	isLimited  bool
	valueCount int
}

func (c *jsonConverter) convertText(text []byte) (data []byte, err error) {
	err = DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		data, err = c.appendValue(nil, decoder, limits.MaxPayloadDepth)
		return err
	})
	return data, err
}

func (c *jsonConverter) appendValue(output []byte, decoder *jsontext.Decoder, remainingDepth int) ([]byte, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return nil, err
	}
	c.valueCount++
	if c.isLimited && c.valueCount > limits.MaxPayloadBytes {
		return nil, fmt.Errorf("the value exceeds the limit of %d bytes as CBOR", limits.MaxPayloadBytes)
	}
	switch token.Kind() {
	case 'n':
		return appendHead(output, majorSimple, infoNull), nil
	case 'f':
		return appendHead(output, majorSimple, infoFalse), nil
	case 't':
		return appendHead(output, majorSimple, infoTrue), nil
	case '"':
		return appendString(output, majorText, token.String()), nil
	case '0':
		return c.appendNumber(output, token.String())
	}
	if remainingDepth == 0 {
		return nil, errTooDeep
	}
	if token.Kind() == '[' {
		return c.appendArray(output, decoder, remainingDepth-1)
	}
	return c.appendObject(output, decoder, remainingDepth-1)
}

func (c *jsonConverter) appendNumber(output []byte, literal string) ([]byte, error) {
	if c.keepsLiterals {
		return appendString(output, majorBytes, literal), nil
	}
	if strings.ContainsAny(literal, ".eE") {
		value, err := strconv.ParseFloat(literal, 64)
		if err != nil {
			return nil, fmt.Errorf("%s does not fit in float64", Abbreviate(literal))
		}
		c.hasChangedNumber = c.hasChangedNumber || string(appendJSONFloat(nil, value, false)) != literal
		return appendFloat(output, value), nil
	}
	if value, err := strconv.ParseUint(literal, 10, 64); err == nil {
		return appendHead(output, majorUnsigned, value), nil
	}
	if digitCount := len(strings.TrimPrefix(literal, "-")); digitCount > maxIntegerDigits {
		return nil, fmt.Errorf("the integer has %d digits; the limit is %d", digitCount, maxIntegerDigits)
	}
	c.hasChangedNumber = c.hasChangedNumber || literal == "-0"
	value, _ := new(big.Int).SetString(literal, 10)
	return appendInteger(output, value), nil
}

func (c *jsonConverter) appendArray(output []byte, decoder *jsontext.Decoder, remainingDepth int) ([]byte, error) {
	var err error
	start, count := len(output), 0
	for ; decoder.PeekKind() != ']'; count++ {
		output, err = c.appendValue(output, decoder, remainingDepth)
		if err != nil {
			return nil, WithIndex(err, count)
		}
	}
	_, err = decoder.ReadToken()
	var buffer [9]byte
	return slices.Insert(output, start, appendHead(buffer[:0], majorArray, uint64(count))...), err
}

func (c *jsonConverter) appendObject(output []byte, decoder *jsontext.Decoder, remainingDepth int) ([]byte, error) {
	var members [][]byte
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		name := token.String()
		member := appendString(make([]byte, 0, len(name)+24), majorText, name)
		member, err = c.appendValue(member, decoder, remainingDepth)
		if err != nil {
			return nil, WithField(err, name)
		}
		members = append(members, member)
	}
	// No encoded key is a prefix of another, so this sorts by key, as Marshal does.
	slices.SortFunc(members, bytes.Compare)
	output = appendHead(output, majorMap, uint64(len(members)))
	for _, member := range members {
		output = append(output, member...)
	}
	_, err := decoder.ReadToken()
	return output, err
}

// ToJSON converts any payload that passes Validate to JSON. Empty data becomes null. In a payload without a JSON part,
// byte strings become base64 text; non-finite floats and map keys of other types become strings; tags are dropped.
func ToJSON(data []byte) ([]byte, error) { return Split(data).formatJSON() }

func convertToJSON(data []byte) ([]byte, error) { return Parts{CBOR: data}.formatJSON() }

func (p Parts) formatJSON() ([]byte, error) {
	root, err := p.parseValue()
	if err != nil {
		return nil, err
	}
	return appendJSON(make([]byte, 0, 2*len(p.CBOR)), root), nil
}

func appendJSON(output []byte, value item) []byte {
	if integer := value.getInteger(); integer != nil {
		return integer.Append(output, 10)
	}
	if number, isFloat := value.getFloat(); isFloat {
		return appendJSONFloat(output, number, value.info == infoFloat32)
	}
	switch value.major {
	case majorLiteral:
		return append(output, value.content...)
	case majorBytes, majorText:
		return appendJSONString(output, formatKey(value))
	case majorTag:
		return appendJSON(output, value.children[0])
	case majorArray:
		output = append(output, '[')
		for index, child := range value.children {
			if index > 0 {
				output = append(output, ',')
			}
			output = appendJSON(output, child)
		}
		return append(output, ']')
	case majorMap:
		output = append(output, '{')
		for index := 0; index < len(value.children); index += 2 {
			if index > 0 {
				output = append(output, ',')
			}
			output = append(appendJSONString(output, formatKey(value.children[index])), ':')
			output = appendJSON(output, value.children[index+1])
		}
		return append(output, '}')
	}
	if value.info == infoFalse || value.info == infoTrue {
		return strconv.AppendBool(output, value.info == infoTrue)
	}
	return append(output, "null"...)
}

func appendJSONString(output []byte, text string) []byte {
	output, _ = jsontext.AppendQuote(output, text) // It fails only for invalid UTF-8.
	return output
}

func appendJSONFloat(output []byte, value float64, isFloat32 bool) []byte {
	bitSize, format := 64, byte('f')
	if isFloat32 {
		bitSize = 32
	}
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return appendJSONString(output, strconv.FormatFloat(value, 'g', -1, bitSize))
	}
	// From maxExactFloat on, the exponent keeps a reader from taking the digits for an exact integer.
	if magnitude := math.Abs(value); magnitude != 0 && (magnitude < 1e-6 || magnitude >= maxExactFloat) {
		format = 'e'
	}
	return append(output, strings.Replace(strconv.FormatFloat(value, format, -1, bitSize), "e+", "e", 1)...)
}

// formatKey returns the JSON object key that stands for a map key.
func formatKey(key item) string {
	switch {
	case key.major == majorText:
		return string(key.content)
	case key.major == majorBytes:
		return base64.StdEncoding.EncodeToString(key.content)
	case key.major == majorTag && key.getInteger() == nil:
		return formatKey(key.children[0])
	case key.major == majorArray || key.major == majorMap:
		// JSON inside a key would be escaped again at each level, and grow exponentially.
		return base64.StdEncoding.EncodeToString(key.encoded)
	}
	return strings.Trim(string(appendJSON(nil, key)), `"`)
}
