package payload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// The modes of worker protocol 1. Stored values depend on them, so they must not change.
var (
	encodeMode       cbor.UserBufferEncMode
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
		JSONMarshalerTranscoder: transcoder(convertToCBOR),
	}.UserBufferEncMode())
	options := cbor.DecOptions{
		DupMapKey:                 cbor.DupMapKeyEnforcedAPF,
		MaxNestedLevels:           limits.MaxPayloadDepth,
		IntDec:                    cbor.IntDecConvertSignedOrBigInt,
		BigIntDec:                 cbor.BigIntDecodePointer,
		DefaultMapType:            reflect.TypeFor[map[string]any](),
		BinaryUnmarshaler:         cbor.BinaryUnmarshalerNone,
		TextUnmarshaler:           cbor.TextUnmarshalerTextString,
		JSONUnmarshalerTranscoder: transcoder(convertToJSON),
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

// transcoder adapts convertToCBOR and convertToJSON to cbor.Transcoder.
type transcoder func([]byte) ([]byte, error)

func (convert transcoder) Transcode(destination io.Writer, source io.Reader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	data, err = convert(data)
	if err != nil {
		return err
	}
	_, err = destination.Write(data)
	return err
}

// appendCBOR appends the encoding that worker protocol 1 has for value, which must not be cyclic.
func appendCBOR(output []byte, value any) ([]byte, error) {
	buffer := bytes.NewBuffer(output)
	if err := encodeMode.MarshalToBuffer(value, buffer); err != nil {
		return nil, trimLibraryPrefix(err)
	}
	if err := validateCBOR(buffer.Bytes()[len(output):]); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// unmarshalCBOR decodes data by the rules of worker protocol 1.
func unmarshalCBOR(data []byte, target any, strict bool) error {
	mode := decodeMode
	if strict {
		mode = strictDecodeMode
	}
	if mode.Unmarshal(data, target) == nil {
		return nil
	}
	// Either data is wrong, or it came from JSON, which lacks some of CBOR's types.
	if err := validateCBOR(data); err != nil {
		return err
	}
	root, _ := parseItem(data)
	converted, err := coercer{mode: mode, strict: strict}.appendItem(nil, root, reflect.TypeOf(target).Elem())
	if err != nil {
		return err
	}
	return trimLibraryPrefix(mode.Unmarshal(converted, target))
}

// validateCBOR checks that data is empty or one well-formed CBOR item, with text in valid UTF-8 and at most
// limits.MaxPayloadDepth levels of nesting.
func validateCBOR(data []byte) error {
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
	return errors.New(strings.TrimPrefix(strings.TrimPrefix(err.Error(), "cbor: "), "json: "))
}
