package payload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"
)

type keepingLeg struct {
	Carrier string `json:"carrier"`
	UnknownFields
}

// renamedCount also reads a former name of Count.
type renamedCount struct {
	Count int `json:"count,omitempty"`
	UnknownFields
}

func (v *renamedCount) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &struct{ Count, Former *int }{&v.Count, &v.Count})
}

type storedShipment struct {
	*keepingLeg
	Count   int `json:"count,omitempty"`
	Legs    []leg
	ByName  map[string]*keepingLeg `json:"by/name"`
	Renamed renamedCount
	Extra   any
	Due     time.Time
	Next    *storedShipment
	Skipped int `json:"-"`
}

func TestFindDroppedField(t *testing.T) {
	for stored, expected := range map[string]string{
		`{"COUNT":0,"x":null,"extra":{"x":1}}`:      "",
		`{"x":false}`:                               "x",
		`{"Skipped":1}`:                             "Skipped",
		`{"legs":[{},{"carrier":"a","x":1}]}`:       "legs[].x",
		`{"by/name":{"k":{"carrier":"a","x":1}}}`:   "",
		`{"next":{"next":{"x":{"y":1}}}}`:           "next.next.x",
		`{"renamed":{"count":0}}`:                   "",
		`{"renamed":{"former":1,"x":1}}`:            "renamed.x",
		`"a value of another type, without fields"`: "",
	} {
		actual, err := NewCodec[storedShipment]().FindDroppedField(requireBytes(t)(FromJSON([]byte(stored))))
		if err != nil || actual != expected {
			t.Errorf("%s: got %q, %v; expected %q", stored, actual, err, expected)
		}
	}
	if _, err := NewCodec[int]().FindDroppedField(requireBytes(t)(Marshal(leg{}))); err == nil {
		t.Error("an int replaces an object without an error")
	}
}

func TestListFieldPaths(t *testing.T) {
	paths, openPaths := ListFieldPaths(reflect.TypeFor[storedShipment]())
	const expected = "[/by~1name /by~1name/* /by~1name/*/carrier /carrier /count /due /extra /legs /legs/* /legs/*/carrier /legs/*/weight /next /renamed] " +
		"[/by~1name/* /due /extra /next /renamed]"
	if actual := fmt.Sprint(paths, openPaths); actual != expected {
		t.Errorf("the paths are %s, expected %s", actual, expected)
	}
}

func TestUnknownFieldsKeepBothPartsOfAPayload(t *testing.T) {
	type olderValue struct {
		Count int `json:"count,string" cbor:"c"`
		UnknownFields
	}
	type newerValue struct {
		Count int   `json:"count,string" cbor:"c"`
		Limit int64 `json:"limit,string" cbor:"l"`
		Rate  json.Number
		Key   []byte
	}
	require := requireBytes(t)
	stored, expected := require(Marshal(newerValue{1, 7, "19.90", []byte{1}})), require(Marshal(newerValue{2, 7, "19.90", []byte{1}}))
	var value olderValue
	require(nil, Unmarshal(stored, &value))
	AttachUnknownFields(stored, &value)
	value.Count++
	if actual := require(InsertUnknownFields(require(Marshal(value)), &value)); !bytes.Equal(actual, expected) {
		t.Errorf("the payload is %q, expected %q", actual, expected)
	}
}

func TestUnknownFieldsOfProtocol1KeepTheirValues(t *testing.T) {
	type olderValue struct {
		Due  time.Time
		Legs []keepingLeg
		UnknownFields
	}
	type newerValue struct {
		Due   time.Time
		Legs  []leg
		Limit int64 `json:"limit,string"`
		Rank  int   `json:"rank" cbor:"r"`
		Key   [2]byte
	}
	require := requireBytes(t)
	readValue := func(stored []byte) (value olderValue) {
		require(nil, Unmarshal(stored, &value))
		AttachUnknownFields(stored, &value)
		return value
	}
	expected := newerValue{Limit: 7, Rank: 3, Key: [2]byte{1, 2}}
	value := readValue(Split(require(Marshal(expected))).CBOR)
	require(nil, json.Unmarshal([]byte(`{"Due":"2027-01-02T03:04:05Z","Legs":[{"carrier":"a","weight":5}]}`), &expected))
	value.Due, value.Legs = expected.Due, readValue(require(Marshal(expected))).Legs
	var actual newerValue
	if err := Unmarshal(require(InsertUnknownFields(require(Marshal(value)), &value)), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the stored value is %+v, %v; expected %+v", actual, err, expected)
	}

	withOffset, withDecimal := value, value
	withOffset.Due = value.Due.In(time.FixedZone("", 3600))
	withDecimal.Legs = readValue(require(FromJSON([]byte(`{"Legs":[{"rate":0.12345678901234567890}]}`)))).Legs
	for _, inexact := range []olderValue{withOffset, withDecimal} {
		if _, err := InsertUnknownFields(require(Marshal(inexact)), &inexact); err != ErrMixedEncodings {
			t.Errorf("the error for %+v is %v, expected ErrMixedEncodings", inexact, err)
		}
	}
}
