package payload

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
)

type flatSample struct {
	Name    string `json:"name"`
	Note    string `json:"n,omitempty"`
	Amount  int64  `json:"amount"`
	Small   int8   `json:",omitempty"`
	IsFinal bool
	Count   uint64
	Port    uint16 `json:",omitempty"`
	Delay   time.Duration
	Offset  int32
	Mask    uint32
	Short   int16
	Level   uint8
}

type selfMarshalingNumber int

func (selfMarshalingNumber) MarshalBinary() ([]byte, error) { return nil, nil }

type selfMarshaling struct{ Name string }

func (*selfMarshaling) UnmarshalText([]byte) error { return nil }

func TestOnlyPlainStructsAreFlat(t *testing.T) {
	for _, value := range []any{
		selfMarshaling{}, time.Time{}, (*flatSample)(nil), nil, 1,
		struct{ A selfMarshalingNumber }{}, struct{ A json.Number }{}, struct{ A uintptr }{},
		struct{ A *int }{}, struct{ a int }{a: 1}, struct{ flatSample }{},
		struct {
			A int `json:"-"`
		}{},
		struct {
			A int `json:",string"`
		}{},
		struct {
			A int `cbor:"b"`
		}{},
		struct {
			A int `json:"B"`
			B int
		}{},
	} {
		if _, flat := findFlatStruct(value); flat != nil {
			t.Errorf("%T is flat", value)
		}
	}
	sample := flatSample{"a", "b", -300, 5, true, math.MaxUint64, 80, time.Second, -1, 1 << 31, -2, 255}
	source, flat := findFlatStruct(&sample)
	encoded, _ := flat.appendPayload(nil, source)
	encodedCBOR := Split(encoded).CBOR
	encodedJSON, _ := flat.appendJSON(nil, source)
	if !flat.decodeCBOR(encodedCBOR, source, &StringArena{}) || !flat.decodeJSON(encodedJSON, source, &StringArena{}) {
		t.Errorf("%x or %s needs the library", encodedCBOR, encodedJSON)
	}
}

func FuzzFlatEncodingEqualsLibrary(f *testing.F) {
	for _, text := range []string{"", "a", "<\"é\n", "\xff", strings.Repeat("x", 300)} {
		for _, number := range []int64{0, -1, 24, -129, math.MinInt64, math.MaxInt64} {
			f.Add(text, number)
		}
	}
	f.Fuzz(func(t *testing.T, text string, number int64) {
		sample := flatSample{
			text, text[len(text)/2:], number, int8(number), number%2 == 0,
			uint64(number), uint16(number), time.Duration(number),
			int32(number >> 1), uint32(number >> 2), int16(number >> 3), uint8(number >> 4),
		}
		expected, _ := encodeMode.Marshal(sample)
		actual, err := Marshal(sample)
		if (err == nil) != (Validate(expected) == nil) || err == nil && !bytes.Equal(Split(actual).CBOR, expected) {
			t.Errorf("CBOR is %x, %v; expected %x", actual, err, expected)
		}
		codec := NewCodec[flatSample]()
		if typed, _ := codec.Marshal(make([]byte, 8), &sample); !bytes.Equal(typed, actual) {
			t.Errorf("the codec's payload is %x; expected %x", typed, actual)
		}
		var decoded flatSample
		if err == nil && (!codec.DecodeFlat(actual, StrictPayload, &decoded, &StringArena{}) || decoded != sample) {
			t.Errorf("%x gives %+v; expected %+v", actual, decoded, sample)
		}
		expected, _ = json.Marshal(sample)
		if actual, _ := codec.EncodeJSON(make([]byte, 8), &sample); !bytes.Equal(actual, expected) {
			t.Errorf("the codec's JSON is %s; expected %s", actual, expected)
		}
		if actual, _ := marshalJSON(&sample); !bytes.Equal(actual, expected) {
			t.Errorf("JSON is %s; expected %s", actual, expected)
		}
	})
}

func FuzzFlatDecodingEqualsLibrary(f *testing.F) {
	for _, text := range []string{
		`{"name":"a","n":"b","amount":-9223372036854775808,"Small":-128,"IsFinal":true}`, `{"Small":128}`, `{"amount":9223372036854775808}`,
		`{"amount":01}`, `{"amount":+1}`, `{"amount":-}`, `{"amount":1.0}`, `{"amount":1,}`, `{"amount":1}x`, `{"NAME":"a"}`, `{"name":"\n"}`,
		`{"Count":18446744073709551615,"Port":65535,"Delay":-1}`, `{"Port":65536}`, `{"Count":-1}`, `{"Count":01}`,
		`{"Offset":-2147483648,"Mask":4294967295,"Short":32767,"Level":255}`, `{"Small":-129}`, `{"amount":-0}`,
		`{"IsFinal":1}`, `{"name":1}`, `{"amount":"1"}`, `{"amount":true}`, "\xa1\x67IsFinal\xf8\x15",
		`{"name":null}`, `{}`, `}`, "\xa2\x61n\x61a\x61n\x61b", "\xa1\x61n\x61\xff", "\xa1\x61n\x78", "\xbf\xff", "\xa0\x00",
	} {
		f.Add([]byte(text))
		if converted, err := convertToCBOR([]byte(text)); err == nil {
			f.Add(converted)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual, expected flatSample
		codec := NewCodec[flatSample]()
		if codec.flat.decodeJSON(data, newStructPointer(&actual), &StringArena{}) {
			if err := json.Unmarshal(data, &expected); err != nil || actual != expected {
				t.Errorf("JSON %q gives %+v; expected %+v, %v", data, actual, expected, err)
			}
		}
		actual, expected = flatSample{}, flatSample{}
		if codec.flat.decodeCBOR(data, newStructPointer(&actual), &StringArena{}) {
			if err := strictDecodeMode.Unmarshal(data, &expected); err != nil || actual != expected {
				t.Errorf("CBOR %x gives %+v; expected %+v, %v", data, actual, expected, err)
			}
		}
	})
}
