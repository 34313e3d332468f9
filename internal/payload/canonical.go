package payload

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Canonicalize returns bytes that are equal for payloads with the same JSON value. They do not depend on the order
// of keys or the notation of a number. RFC 3339 times are compared as instants, because an earlier Go client converts
// them to UTC. An absent payload equals null and {}, which other clients send in its place.
//
// The history stores hashes of the result, so it must never change.
func Canonicalize(data []byte) ([]byte, error) {
	text, err := ToJSON(data)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	err = decoder.Decode(&value)
	object, isObject := value.(map[string]any)
	if err != nil || value == nil || (isObject && len(object) == 0) {
		return nil, err
	}
	return appendCanonicalValue(make([]byte, 0, len(text)), value), nil
}

func appendCanonicalValue(output []byte, value any) []byte {
	switch value := value.(type) {
	case bool:
		return appendString(output, majorSimple, strconv.FormatBool(value))
	case json.Number:
		return appendString(output, majorUnsigned, normalizeNumber(string(value)))
	case string:
		return appendString(output, majorText, normalizeTime(value))
	case []any:
		output = appendHead(output, majorArray, uint64(len(value)))
		for _, element := range value {
			output = appendCanonicalValue(output, element)
		}
		return output
	case map[string]any:
		output = appendHead(output, majorMap, uint64(len(value)))
		for _, key := range slices.Sorted(maps.Keys(value)) {
			output = appendCanonicalValue(appendString(output, majorText, key), value[key])
		}
		return output
	}
	return appendHead(output, majorSimple, infoNull)
}

// normalizeNumber writes a JSON number as its significant digits and an exponent, without rounding.
func normalizeNumber(literal string) string {
	mantissa, exponentText, hasExponent := strings.Cut(strings.ToLower(literal), "e")
	exponent, err := strconv.ParseInt(exponentText, 10, 32)
	if hasExponent && err != nil {
		return literal
	}
	magnitude, isNegative := strings.CutPrefix(mantissa, "-")
	integer, fraction, _ := strings.Cut(magnitude, ".")
	digits := strings.TrimRight(integer+fraction, "0")
	exponent += int64(len(integer) - len(digits))
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		return "0"
	}
	if isNegative {
		digits = "-" + digits
	}
	return digits + "e" + strconv.FormatInt(exponent, 10)
}

// normalizeTime converts an RFC 3339 time to UTC, and returns any other text unchanged.
func normalizeTime(text string) string {
	if len(text) <= len(time.DateTime) || text[len(time.DateOnly)] != 'T' {
		return text
	}
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return text
	}
	return instant.UTC().Format(time.RFC3339Nano)
}
