package payload

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

type leg struct {
	Carrier string `json:"carrier"`
	Weight  uint8  `json:"weight,omitempty"`
}

type metadata struct {
	Revision int `json:"revision"`
}

type shipment struct {
	metadata
	Escrow    int64           `json:"escrow"`
	Serial    uint64          `json:"serial"`
	Rate      float64         `json:"rate"`
	Ratio     float32         `json:"ratio"`
	Urgent    bool            `json:"urgent"`
	Departure time.Time       `json:"departure"`
	Transit   time.Duration   `json:"transit"`
	Signature []byte          `json:"signature"`
	Digest    [2]byte         `json:"digest"`
	Legs      []leg           `json:"legs"`
	LegsByDay map[int]*leg    `json:"legs_by_day"`
	Address   netip.Addr      `json:"address"`
	Total     *big.Int        `json:"total"`
	Raw       json.RawMessage `json:"raw"`
	Extra     any             `json:"extra"`
	Ignored   string          `json:"-"`
}

func newShipment() shipment {
	return shipment{
		metadata: metadata{Revision: 3},
		Escrow:   math.MinInt64, Serial: math.MaxUint64, Rate: 2, Ratio: 0.1, Urgent: true,
		Departure: time.Date(2031, 5, 6, 7, 8, 9, 123456789, time.UTC), Transit: time.Hour,
		Signature: []byte{0, 255, 7}, Digest: [2]byte{1, 2},
		Legs: []leg{{Carrier: "ü<\n"}}, LegsByDay: map[int]*leg{-1: {Weight: 4}, 2: nil},
		Address: netip.MustParseAddr("127.0.0.1"), Total: new(big.Int).Lsh(big.NewInt(-3), 80),
		Raw: json.RawMessage(`{"a":[1,true]}`), Extra: map[string]any{"n": int64(1<<53 + 1), "f": 0.5},
	}
}

func requireBytes(t testing.TB) func([]byte, error) []byte {
	return func(data []byte, err error) []byte {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
}

func TestProtocol1ValuesFromGoAndJSONDecodeToTheSameValue(t *testing.T) {
	require, expected := requireBytes(t), newShipment()
	fromGo := require(appendCBOR(nil, expected))
	for name, data := range map[string][]byte{
		"Marshal":       fromGo,
		"encoding/json": require(convertToCBOR(require(json.Marshal(expected)))),
		"ToJSON":        require(convertToCBOR(require(ToJSON(fromGo)))),
	} {
		var actual shipment
		if err := UnmarshalStrict(data, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: got %+v, %v; expected %+v", name, actual, err, expected)
		}
	}
}

func TestEncodingIsDeterministic(t *testing.T) {
	require := requireBytes(t)
	instant := time.Unix(1900000000, 5)
	expected := require(FromJSON([]byte("\ufeff" + `{"when":"2030-03-17T17:46:40.000000005Z","b":-2,"aa":1.5,"a":[]}` + "\r\n")))
	for range 20 {
		value := map[string]any{"a": []int{}, "aa": 1.5, "b": -2, "when": instant.UTC()}
		if actual := require(Marshal(value)); !bytes.Equal(actual, expected) {
			t.Fatalf("got %x, expected %x", actual, expected)
		}
	}
}

func TestProtocol1NumbersConvertWhenExact(t *testing.T) {
	var actual shipment
	data := requireBytes(t)(convertToCBOR([]byte(`{"escrow":-1.6e5,"serial":7.0,"rate":100000000000000000000}`)))
	if err := Unmarshal(data, &actual); err != nil || actual.Escrow != -160000 || actual.Serial != 7 || actual.Rate != 1e20 {
		t.Fatalf("got %+v, %v", actual, err)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	// These errors of EncodingJSON differ from those of EncodingProtocol1, which are below.
	jsonErrors := map[string]string{
		`{"escrow":1e30}`:               `field "escrow": expected an integer, got 1e30; write it without a fraction`,
		`{"escrow":9007199254740993.0}`: `field "escrow": expected an integer, got 9007199254740993.0`,
		`{"digest":"AA=="}`:             `field "digest": expected an array, got "AA=="`,
	}
	for text, expected := range map[string]string{
		`{"escrow":1e30}`:                 `field "escrow": 1e30 does not fit in int64`,
		`{"escrow":9223372036854775808}`:  `field "escrow": 9223372036854775808 does not fit in int64`,
		`{"escrow":-9223372036854775809}`: `field "escrow": -9223372036854775809 does not fit in int64`,
		`{"escrow":9007199254740993.0}`:   `field "escrow": 9.007199254740992e15 may be rounded`,
		`{"escrow":1.5}`:                  `field "escrow": expected an integer, got 1.5`,
		`{"escrow":"12"}`:                 `field "escrow": expected an integer, got "12"`,
		`{"escrow":1,"Escrow":2}`:         `field "escrow": occurs more than once`,
		`{"serial":-1}`:                   `field "serial": -1 does not fit in uint64`,
		`{"ratio":1e300}`:                 `field "ratio": 1e300 does not fit in float32`,
		`{"revision":[]}`:                 `field "revision": expected an integer, got an array`,
		`{"urgent":1}`:                    `field "urgent": expected true or false, got 1`,
		`{"departure":"today"}`:           `field "departure": expected an RFC 3339 time, got "today"`,
		`{"signature":"!"}`:               `field "signature": expected base64 text, got "!"`,
		`{"digest":"AA=="}`:               `field "digest": expected 2 bytes, got 1`,
		`{"address":"x"}`:                 `field "address": "x" is not a valid netip.Addr`,
		`{"legs":[{},{"weight":256}]}`:    `field "legs[1].weight": 256 does not fit in uint8`,
		`{"legs":[{"carier":"x"}]}`:       `field "legs[0].carier": unknown field`,
		`{"legs_by_day":{"x":{}}}`:        `field "legs_by_day.x": expected an integer, got "x"`,
		`{"Ignored":"x"}`:                 `field "Ignored": unknown field`,
		`"text"`:                          `expected an object, got "text"`,
	} {
		err := UnmarshalStrict(requireBytes(t)(convertToCBOR([]byte(text))), new(shipment))
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s in protocol 1: got %v, expected %s", text, err, expected)
		}
		expected = cmp.Or(jsonErrors[text], expected)
		err = UnmarshalStrict(requireBytes(t)(FromJSON([]byte(text))), new(shipment))
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s: got %v, expected %s", text, err, expected)
		}
	}
}

func TestUnmarshalIgnoresUnknownFields(t *testing.T) {
	for text, convert := range map[string]func([]byte) ([]byte, error){
		`{"other":{"a":1},"weight":2}`: FromJSON, `{"other":{"a":1},"weight":2.0}`: convertToCBOR,
	} {
		var actual leg
		if err := Unmarshal(requireBytes(t)(convert([]byte(text))), &actual); err != nil || actual.Weight != 2 {
			t.Errorf("%s: got %+v, %v", text, actual, err)
		}
	}
}

func TestEmptyDataIsTheZeroValue(t *testing.T) {
	actual := leg{Carrier: "old"}
	if err := UnmarshalStrict(nil, &actual); err != nil || actual != (leg{}) {
		t.Errorf("got %+v, %v", actual, err)
	}
	if Unmarshal(nil, actual) == nil {
		t.Error("a target that is not a pointer was accepted")
	}
}

func nestArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestFromJSONRefusesBadText(t *testing.T) {
	if err := Validate(requireBytes(t)(FromJSON([]byte(nestArrays(limits.MaxPayloadDepth))))); err != nil {
		t.Errorf("nesting at the limit: %v", err)
	}
	for text, expected := range map[string]string{
		``:                                     "the text is empty",
		`{"a":{"b":1,"b":2}}`:                  `field "a": malformed JSON at byte 12: duplicate key "b"`,
		"{\"a\":\"\xff\"}":                     `field "a": malformed JSON at byte 6: invalid UTF-8`,
		`["\ud800"]`:                           "malformed JSON at byte 2",
		`{"a":1,}`:                             "malformed JSON at byte 6",
		`[1`:                                   "malformed JSON at byte 2",
		`1 2`:                                  "unexpected data after the value",
		`[1e999]`:                              `field "[0]": 1e999 does not fit in float64`,
		strings.Repeat("9", 1001):              "1001 digits; the limit is 1000",
		nestArrays(limits.MaxPayloadDepth + 1): "nesting exceeds the limit of 32 levels",
	} {
		if _, err := FromJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: got %v, expected %s", text, err, expected)
		}
	}
}

func TestMarshalRefusesWhatCannotBeDecoded(t *testing.T) {
	var nested any
	for range limits.MaxPayloadDepth + 1 {
		nested = []any{nested}
	}
	for expected, value := range map[string]any{
		`field "legs[0].carrier": text is not valid UTF-8`: shipment{Legs: []leg{{Carrier: "\xff"}}},
		"nesting exceeds the limit of 32 levels":           nested,
		"unsupported type: chan int":                       make(chan int),
	} {
		if _, err := Marshal(value); err == nil || err.Error() != expected {
			t.Errorf("got %v, expected %s", err, expected)
		}
	}
}

var foreignEncodings = map[string]string{
	"bf61619f0102ffff":       `{"a":[1,2]}`,
	"7f61616162ff":           `"ab"`,
	"c11a514b67b0":           `1363896240`,
	"c349010000000000000000": `-18446744073709551617`,
	"83f93e00f97e00f7":       `[1.5,"NaN",null]`,
	"a301f5f4028101420102":   `{"1":true,"false":2,"gQE=":"AQI="}`,
}

func TestToJSONAcceptsOtherEncoders(t *testing.T) {
	require := requireBytes(t)
	for encoded, expected := range foreignEncodings {
		if actual := string(require(ToJSON(require(hex.DecodeString(encoded))))); actual != expected {
			t.Errorf("%s: got %s, expected %s", encoded, actual, expected)
		}
	}
}

func FuzzFromJSON(f *testing.F) {
	f.Add(requireBytes(f)(json.Marshal(newShipment())))
	f.Add([]byte(`[-0,-0.0,1e21,1e-7,{"":null}]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		data, err := FromJSON(text)
		if err != nil {
			return
		}
		require := requireBytes(t)
		var expected, actual any
		if err := json.Unmarshal(require(ToJSON(data)), &actual); json.Unmarshal(text, &expected) == nil &&
			(err != nil || !reflect.DeepEqual(actual, expected)) {
			t.Fatalf("got %v, %v; expected %v", actual, err, expected)
		}
		_ = Unmarshal(data, new(shipment))
	})
}

func FuzzToJSON(f *testing.F) {
	f.Add(requireBytes(f)(Marshal(newShipment())))
	for encoded := range foreignEncodings {
		f.Add(requireBytes(f)(hex.DecodeString(encoded)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = UnmarshalStrict(data, new(shipment))
		_ = Unmarshal(data, new(any))
		text, err := ToJSON(data)
		if (err == nil) != (Validate(data) == nil) || err == nil && !json.Valid(text) {
			t.Fatalf("got %s, %v", text, err)
		}
	})
}

type contract struct {
	ID         string `json:"id"`
	Shipper    string `json:"shipper"`
	Carrier    string `json:"carrier"`
	Lane       string `json:"lane"`
	Base       int64  `json:"base"`
	FuelLitres int64  `json:"fuel_litres"`
	Escrow     int64  `json:"escrow"`
}

func BenchmarkContract(b *testing.B) {
	value := contract{"c-1234567", "shipper-12", "carrier-7", "CNSHA-NLRTM", 90000, 300, 160000}
	data := requireBytes(b)(Marshal(value))
	for name, operation := range map[string]func() error{
		"Marshal":   func() error { _, err := Marshal(&value); return err },
		"Unmarshal": func() error { return UnmarshalStrict(data, &value) },
		"Validate":  func() error { return Validate(data) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
