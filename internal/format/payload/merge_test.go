package payload

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

type olderValue struct {
	Count  int            `json:"count,omitempty"`
	Owner  *leg           `json:"owner,omitempty"`
	Legs   []leg          `json:"legs,omitempty"`
	ByName map[string]leg `json:"by,omitempty"`
}

// UnmarshalJSON also reads a former name of Count.
func (v *olderValue) UnmarshalJSON(text []byte) error {
	type fields olderValue
	return json.Unmarshal(text, &struct {
		*fields
		FormerCount *int `json:"former_count"`
	}{(*fields)(v), &v.Count})
}

func TestKeepUnknownFields(t *testing.T) {
	const a, b, c = `{"carrier":"a"}`, `{"carrier":"b"}`, `{"carrier":"c"}`
	const a1, a2, b2 = `{"x":1,"carrier":"a"}`, `{"x":2,"carrier":"a"}`, `{"x":2,"carrier":"b"}`
	require := requireBytes(t)
	// An empty expected text stands for errAmbiguousElement.
	for name, test := range map[string]struct{ stored, updated, expected string }{
		"top level":      {`{"count":1,"x":19.90}`, `{"count":2}`, `{"x":19.90,"count":2}`},
		"cleared field":  {`{"count":1,"x":true}`, `{}`, `{"x":true}`},
		"letter case":    {`{"Count":1,"x":1}`, `{"count":2}`, `{"x":1,"count":2}`},
		"former name":    {`{"former_count":1,"x":1}`, `{"count":2}`, `{"x":1,"count":2}`},
		"nested struct":  {`{"owner":` + a2 + `}`, `{"owner":` + b + `}`, `{"owner":` + b2 + `}`},
		"removed struct": {`{"owner":` + a2 + `}`, `{}`, `{}`},
		"map entries": {
			`{"by":{"k":` + a2 + `,"l":` + a1 + `}}`, `{"by":{"k":` + b + `}}`, `{"by":{"k":` + b2 + `}}`,
		},
		"moved elements":    {newLegs(a1, b2), newLegs(b, c, a), newLegs(b2, c, a1)},
		"removed element":   {newLegs(a1, b2), newLegs(b), newLegs(b2)},
		"equal known parts": {newLegs(a1, a2), newLegs(a, a), newLegs(a1, a2)},
		"changed, known":    {newLegs(a1, b), newLegs(a, c), newLegs(a1, c)},
		"changed, unknown":  {newLegs(a1, b), newLegs(c, b), ""},
		"one of several":    {newLegs(a1, a2), newLegs(a), ""},
	} {
		stored, updated := require(FromJSON([]byte(test.stored))), require(FromJSON([]byte(test.updated)))
		merged, err := KeepUnknownFields[olderValue](stored, updated)
		if test.expected == "" && errors.Is(err, errAmbiguousElement) {
			continue
		}
		if actual := string(require(ToJSON(merged))); err != nil || actual != test.expected {
			t.Errorf("%s: got %s, %v; expected %q", name, actual, err, test.expected)
		}
	}
}

func newLegs(elements ...string) string { return `{"legs":[` + strings.Join(elements, ",") + `]}` }

func TestKeptFieldsKeepTheirProtocol1Encoding(t *testing.T) {
	type newerValue struct {
		Count int   `json:"count"`
		Limit int64 `json:"limit,string"`
	}
	require := requireBytes(t)
	stored, updated := require(Marshal(newerValue{1, 7})), require(Marshal(olderValue{Count: 2}))
	merged := require(KeepUnknownFields[olderValue](stored, updated))
	for _, data := range [][]byte{merged, Split(merged).CBOR} {
		var actual newerValue
		if err := Unmarshal(data, &actual); err != nil || actual != (newerValue{2, 7}) {
			t.Errorf("%x decodes to %+v, %v; expected {2 7}", data, actual, err)
		}
	}
}
