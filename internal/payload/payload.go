// Package payload encodes the values of programs (inputs, results, messages and map entries) as
// deterministic CBOR, and converts them to and from JSON.
//
// Go values are mapped as by encoding/json: json struct tags, encoding.TextMarshaler and json.Marshaler
// apply. The tag option "string" does not. A time.Time keeps its nanoseconds and is converted to UTC,
// so that the encoding does not depend on a machine's time zone.
package payload

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"github.com/gendry-freight/reprise/internal/limits"
)

var (
	encodeMode       cbor.EncMode
	decodeMode       cbor.DecMode
	strictDecodeMode cbor.DecMode
)

// The modes are assigned in init because their transcoders refer back to them.
func init() {
	encodeMode = requireMode(cbor.EncOptions{
		Sort:                    cbor.SortCoreDeterministic,
		NaNConvert:              cbor.NaNConvert7e00,
		Time:                    cbor.TimeRFC3339NanoUTC,
		OmitEmpty:               cbor.OmitEmptyGoValue,
		BinaryMarshaler:         cbor.BinaryMarshalerNone,
		TextMarshaler:           cbor.TextMarshalerTextString,
		JSONMarshalerTranscoder: transcoder(FromJSON),
	}.EncMode())
	options := cbor.DecOptions{
		DupMapKey:                 cbor.DupMapKeyEnforcedAPF,
		MaxNestedLevels:           limits.MaxPayloadDepth,
		IntDec:                    cbor.IntDecConvertSignedOrBigInt,
		BigIntDec:                 cbor.BigIntDecodePointer,
		DefaultMapType:            reflect.TypeFor[map[string]any](),
		BinaryUnmarshaler:         cbor.BinaryUnmarshalerNone,
		TextUnmarshaler:           cbor.TextUnmarshalerTextString,
		JSONUnmarshalerTranscoder: transcoder(ToJSON),
	}
	decodeMode = requireMode(options.DecMode())
	options.ExtraReturnErrors = cbor.ExtraDecErrorUnknownField
	strictDecodeMode = requireMode(options.DecMode())
}

func requireMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

// transcoder adapts FromJSON and ToJSON to cbor.Transcoder.
type transcoder func([]byte) ([]byte, error)

func (convert transcoder) Transcode(destination io.Writer, source io.Reader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	if data, err = convert(data); err != nil {
		return err
	}
	_, err = destination.Write(data)
	return err
}

// Marshal encodes value, which must not be cyclic. Equal values have equal encodings, and the result
// passes Validate. The caller checks the size of the result.
func Marshal(value any) ([]byte, error) {
	if source, flat := findFlatStruct(value); flat != nil {
		if data, ok := flat.encodeCBOR(source); ok {
			return data, nil
		}
	}
	data, err := encodeMode.Marshal(value)
	if err != nil {
		return nil, trimLibraryPrefix(err)
	}
	if err := Validate(data); err != nil {
		return nil, err
	}
	return data, nil
}

// Unmarshal decodes data into target, which must be a non-nil pointer. It ignores unknown fields.
// Empty data sets target to its zero value. After an error, target may be partly modified.
func Unmarshal(data []byte, target any) error { return unmarshalValue(data, target, false) }

// UnmarshalStrict is like Unmarshal, but refuses unknown fields.
func UnmarshalStrict(data []byte, target any) error { return unmarshalValue(data, target, true) }

func unmarshalValue(data []byte, target any, strict bool) error {
	pointer := reflect.ValueOf(target)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return fmt.Errorf("target of type %T is not a non-nil pointer", target)
	}
	if len(data) == 0 {
		pointer.Elem().SetZero()
		return nil
	}
	if value, flat := findFlatStruct(target); flat != nil && flat.decodeCBOR(data, value) {
		return nil
	}
	mode := decodeMode
	if strict {
		mode = strictDecodeMode
	}
	if mode.Unmarshal(data, target) == nil {
		return nil
	}
	// Either data is wrong, or it came from JSON, which lacks some of CBOR's types.
	if err := Validate(data); err != nil {
		return err
	}
	root, _ := parseItem(data)
	converted, err := coercer{mode: mode, strict: strict}.appendItem(nil, root, pointer.Type().Elem())
	if err != nil {
		return err
	}
	return trimLibraryPrefix(mode.Unmarshal(converted, target))
}

// Validate checks that data is empty or one well-formed CBOR item, with text in valid UTF-8 and at most
// limits.MaxPayloadDepth levels of nesting.
func Validate(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := decodeMode.Wellformed(data); err != nil {
		if _, tooDeep := errors.AsType[*cbor.MaxNestedLevelError](err); tooDeep {
			return errTooDeep
		}
		return fmt.Errorf("malformed CBOR: %w", trimLibraryPrefix(err))
	}
	for rest := data; len(rest) > 0; {
		var next head
		next, rest = readHead(rest)
		if next.major != majorText && next.major != majorBytes {
			continue
		}
		if next.major == majorText && !utf8.Valid(rest[:next.argument]) {
			root, _ := parseItem(data)
			return locateInvalidText(root)
		}
		rest = rest[next.argument:]
	}
	return nil
}

// locateInvalidText returns errInvalidText with the path of the first invalid text in parent, if any.
func locateInvalidText(parent item) error {
	if parent.major == majorText && len(parent.children) == 0 && !utf8.Valid(parent.content) {
		return errInvalidText
	}
	for index, child := range parent.children {
		switch err := locateInvalidText(child); {
		case err == nil:
		case parent.major == majorArray:
			return WithIndex(err, index)
		case parent.major == majorMap && index%2 == 1:
			return WithField(err, formatKey(parent.children[index-1]))
		default:
			return err
		}
	}
	return nil
}

func trimLibraryPrefix(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(strings.TrimPrefix(err.Error(), "cbor: "))
}
