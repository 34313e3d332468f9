package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest"
)

type unmarshalFunc func([]byte, any) error

// decodeAs returns a pointer to the value, or nil after an error.
func decodeAs(valueType reflect.Type, unmarshal unmarshalFunc, data []byte) any {
	pointer := reflect.New(valueType).Interface()
	if unmarshal(data, pointer) != nil {
		return nil
	}
	return pointer
}

func decodeWithExactNumbers(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		panic(err)
	}
	return value
}

// compareWithEncodingJSON checks text as a client's JSON and, if it is valid, its value as that of a Go program.
func compareWithEncodingJSON(t *testing.T, valueType reflect.Type, text []byte) (isValid bool) {
	t.Helper()
	require := requireBytes(t)
	requireEqual := func(path string, actual, expected any) {
		t.Helper()
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s of %s as %v:\ngot      %+v\nexpected %+v", path, text, valueType, actual, expected)
		}
	}
	data, value := require(FromJSON(text)), decodeAs(valueType, json.Unmarshal, text)
	requireEqual("Unmarshal", decodeAs(valueType, Unmarshal, data), value)
	requireEqual("UnmarshalStrict", decodeAs(valueType, UnmarshalStrict, data),
		decodeAs(valueType, payloadtest.DecodeStrictly, text))
	requireEqual("ToJSON", decodeWithExactNumbers(require(ToJSON(data))), decodeWithExactNumbers(text))
	requireEqual("the CBOR part", Split(data).CBOR, require(convertToCBOR(text)))
	if value == nil {
		return false
	}

	text, value = require(json.Marshal(value)), reflect.ValueOf(value).Elem().Interface()
	data = require(Marshal(value))
	requireEqual("Validate", Validate(data), nil)
	requireEqual("Marshal and ToJSON", decodeWithExactNumbers(require(ToJSON(data))), decodeWithExactNumbers(text))
	requireEqual("Marshal and Unmarshal", decodeAs(valueType, Unmarshal, data),
		decodeAs(valueType, json.Unmarshal, text))
	if previous := decodeAs(valueType, Unmarshal, require(appendCBOR(nil, value))); previous != nil {
		requireEqual("Marshal for protocol 1", decodeAs(valueType, Unmarshal, Split(data).CBOR), previous)
	}
	return true
}

func TestRandomTypesAgreeWithEncodingJSON(t *testing.T) {
	type class struct{ isPlain, isValid bool }
	counts := map[class]int{}
	for seed := range uint64(3000) {
		generator := payloadtest.NewGenerator(seed)
		valueType := generator.NewType(int(seed % 4))
		for range 8 {
			isValid := compareWithEncodingJSON(t, valueType, []byte(generator.NewText(valueType, 0.1)))
			counts[class{getTraits(valueType).isPlain, isValid}]++
		}
	}
	t.Logf("%+v", counts)
	for _, expected := range []class{{false, false}, {false, true}, {true, false}, {true, true}} {
		if counts[expected] < 1000 {
			t.Errorf("%d cases have %+v, expected at least 1000", counts[expected], expected)
		}
	}
}

func TestKnownDifferencesOfCBORAgreeWithEncodingJSON(t *testing.T) {
	for text, expectedIsValid := range map[string]bool{
		`{"date":"2027-01-08"}`: true, `{"decimal":99999999999999.99}`: true, `{"cents":"12"}`: true,
		`{"cents":12}`: false, `{"time":1799366400000}`: false, `{"number":19.99}`: true,
		`{"time":"2027-01-08T09:00:00+09:00"}`: true, `{"quoted":"5"}`: true, `{"quoted":5}`: false, `{}`: true,
	} {
		if compareWithEncodingJSON(t, reflect.TypeFor[payloadtest.Sample](), []byte(text)) != expectedIsValid {
			t.Errorf("%s: expected valid = %v", text, expectedIsValid)
		}
	}
}

func TestClientCBORMayHaveOnlyTheFormsOfAProtocol1GoClient(t *testing.T) {
	require := requireBytes(t)
	written := payloadtest.Sample{Quoted: 5, Digest: [2]byte{1, 2}, Time: time.Unix(1900000000, 0).UTC()}
	data := require(appendCBOR(nil, map[string]any{"quoted": 5, "digest": written.Digest, "time": written.Time}))
	var actual struct {
		Quoted int64 `json:",string"`
		Digest [2]byte
		Time   time.Time
		Cents  payloadtest.Cents
	}
	err := UnmarshalStrict(Parts{Encoding: EncodingCBOR, CBOR: data}.Join(), &actual)
	if err != nil || actual.Quoted != 5 || actual.Digest != written.Digest || actual.Time != written.Time {
		t.Errorf("got %+v, %v", actual, err)
	}
	for _, text := range []string{`{"time":1799366400000}`, `{"time":1799366400}`, `{"cents":12}`} {
		data := Parts{Encoding: EncodingCBOR, CBOR: require(convertToCBOR([]byte(text)))}.Join()
		if Unmarshal(data, &actual) == nil {
			t.Errorf("%s decodes to %+v, expected an error", text, actual)
		}
	}
}

func TestValidateRefusesInconsistentParts(t *testing.T) {
	one := []byte{1}
	for expected, parts := range map[string]Parts{
		"encoding 3 is unknown": {Encoding: 3, CBOR: one},
		"are reserved":          {CBOR: Parts{Encoding: EncodingJSON, CBOR: one}.Join()},
		"json requires cbor":    {Encoding: EncodingJSON, JSON: []byte("1")},
		"PAYLOAD_ENCODING_JSON": {CBOR: one, JSON: []byte("1")},
		"malformed JSON":        {Encoding: EncodingJSON, CBOR: one, JSON: []byte(`1,"a":2`)},
		"the limit is 262144":   {Encoding: EncodingJSON, CBOR: one, JSON: bytes.Repeat([]byte("1"), 262145)},
	} {
		if err := parts.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected %s", err, expected)
		}
	}
}
