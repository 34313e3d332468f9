package payload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type olderTerms struct {
	Discount int `json:"discount"`
	Limit    struct {
		Days int `json:"days"`
	} `json:"limit,omitzero"`
}

type olderDelivery struct {
	Leg leg `json:"leg"`
}

type olderShipment struct {
	Terms      olderTerms      `json:"terms,omitzero"`
	Optional   *olderTerms     `json:"optional,omitzero"`
	Pair       [1]leg          `json:"pair,omitzero"`
	Open       []leg           `json:"open,omitempty"`
	Delivered  []leg           `json:"delivered,omitempty"`
	Deliveries []olderDelivery `json:"deliveries,omitempty"`
	Offers     []olderTerms    `json:"offers,omitempty"`
	Current    *leg            `json:"current,omitempty"`
	ByName     map[string]leg  `json:"by,omitempty"`
	Price      json.Number     `json:"price,omitempty"`
}

func TestUnknownFieldsAreKeptOrTheUpdateIsRefused(t *testing.T) {
	const a, b, c = `{"carrier":"a"}`, `{"carrier":"b"}`, `{"carrier":"c"}`
	const a1, a2, b2 = `{"x":1,"carrier":"a"}`, `{"x":2,"carrier":"a"}`, `{"x":2,"carrier":"b"}`
	require := requireBytes(t)
	// An empty expected text stands for an error.
	for name, test := range map[string]struct{ stored, updated, expected string }{
		"omitzero, from zero": {`{"terms":{"discount":0,"x":9}}`, `{"terms":{"discount":5}}`, `{"terms":{"discount":5,"x":9}}`},
		"omitzero, to zero":   {`{"terms":{"discount":5,"x":9}}`, `{}`, `{"terms":{"discount":0,"x":9}}`},
		"omitzero, no field":  {`{"terms":{"discount":5},"x":9}`, `{}`, `{"x":9}`},
		"nested omitzero, from zero": {
			`{"terms":{"limit":{"x":9}}}`, `{"terms":{"discount":0,"limit":{"days":1}}}`,
			`{"terms":{"discount":0,"limit":{"days":1,"x":9}}}`,
		},
		"nested omitzero, to zero": {
			`{"terms":{"limit":{"days":1,"x":9}}}`, `{}`, `{"terms":{"discount":0,"limit":{"days":0,"x":9}}}`,
		},
		"omitzero array":        {`{"pair":[{"x":1}]}`, `{"pair":[` + a + `]}`, ""},
		"pointer set to nil":    {`{"optional":{"discount":5,"x":9}}`, `{}`, `{}`},
		"to an absent slice":    {`{"open":[` + a1 + `,` + b + `]}`, `{"open":[` + b + `],"delivered":[` + a + `]}`, `{"open":[` + b + `],"delivered":[` + a1 + `]}`},
		"last element moved":    {`{"open":[` + a1 + `],"delivered":[` + b + `]}`, `{"delivered":[` + b + `,` + a + `]}`, `{"delivered":[` + b + `,` + a1 + `]}`},
		"exchanged":             {`{"open":[` + a1 + `],"delivered":[` + b2 + `]}`, `{"open":[` + b + `],"delivered":[` + a + `]}`, `{"open":[` + b2 + `],"delivered":[` + a1 + `]}`},
		"into a new element":    {`{"open":[` + a1 + `]}`, `{"deliveries":[{"leg":` + a + `}]}`, `{"deliveries":[{"leg":` + a1 + `}]}`},
		"to a pointer":          {`{"open":[` + a1 + `]}`, `{"current":` + a + `}`, `{"current":` + a1 + `}`},
		"from a map":            {`{"by":{"k":` + a1 + `}}`, `{"open":[` + a + `]}`, `{"open":[` + a1 + `]}`},
		"over another struct":   {`{"open":[` + a1 + `],"current":` + b2 + `}`, `{"current":` + a + `}`, ""},
		"moved and changed":     {`{"open":[` + a1 + `]}`, `{"delivered":[` + c + `]}`, ""},
		"one of several moved":  {`{"open":[` + a1 + `,` + a2 + `]}`, `{"delivered":[` + a + `]}`, ""},
		"renamed map key":       {`{"by":{"k":` + a1 + `}}`, `{"by":{"l":` + a + `}}`, ""},
		"replaced map entry":    {`{"by":{"k":` + a1 + `}}`, `{"by":{"l":` + b + `}}`, `{"by":{"l":` + b + `}}`},
		"unrelated new element": {`{"open":[` + a1 + `]}`, `{"offers":[{"discount":1}]}`, `{"offers":[{"discount":1}]}`},
		"update with a JSON part": {
			`{"offers":[{"discount":1,"x":9}]}`, `{"offers":[{"discount":1}],"price":1.50}`,
			`{"offers":[{"discount":1,"x":9}],"price":1.50}`,
		},
		"declared, but omitted": {
			`{"offers":[{"discount":1,"limit":{"days":0}}]}`, `{"offers":[{"discount":2}]}`, `{"offers":[{"discount":2}]}`,
		},
		"one of several without fields": {
			`{"offers":[{"discount":1,"limit":{}},{"discount":1}]}`, `{"offers":[{"discount":1}]}`,
			`{"offers":[{"discount":1,"limit":{}}]}`,
		},
		"element without fields over a struct": {`{"open":[` + a + `],"current":` + b2 + `}`, `{"current":` + a + `}`, ""},
		"entry without fields over another":    {`{"by":{"k":` + a + `,"l":` + b2 + `}}`, `{"by":{"l":` + a + `}}`, ""},
		"pointer without fields over an entry": {`{"current":` + a + `,"by":{"l":` + b2 + `}}`, `{"by":{"l":` + a + `}}`, ""},
		"update beside a deletion": {
			`{"by":{"k":` + c + `,"l":` + b2 + `}}`, `{"by":{"l":` + a + `}}`, `{"by":{"l":` + a2 + `}}`,
		},
		"unchanged beside an equal deletion": {
			`{"by":{"k":` + a + `,"l":` + a2 + `}}`, `{"by":{"l":` + a + `}}`, `{"by":{"l":` + a2 + `}}`,
		},
		"below an omitted member":    {`{"offers":[{"discount":1,"limit":{"x":9}}]}`, `{"offers":[{"discount":2}]}`, ""},
		"entry equals a deleted one": {`{"by":{"k":` + a1 + `,"l":` + b2 + `}}`, `{"by":{"l":` + a + `}}`, ""},
		"undecodable object":         {`{"terms":{"discount":4.5},"x":9}`, `{}`, ""},
		"undecodable scalar":         {`4.5`, `{}`, `{}`},
	} {
		stored, updated := require(FromJSON([]byte(test.stored))), require(FromJSON([]byte(test.updated)))
		merged, err := KeepUnknownFields[olderShipment](stored, updated)
		if (err != nil) != (test.expected == "") || err == nil && !Equal(merged, require(FromJSON([]byte(test.expected)))) {
			t.Errorf("%s: got %s, %v; expected %q", name, require(ToJSON(merged)), err, test.expected)
		}
	}
}

func TestExchangedObjectsDoNotGetEachOthersFields(t *testing.T) {
	type line struct {
		Name  string `json:"n"`
		Count int    `json:"c,omitempty"`
	}
	const stored = `{"k":{"n":"a","x":1},"l":{"n":"b","x":2},"m":{"n":"c","x":2}}`
	require := requireBytes(t)
	for name, test := range map[string]struct {
		stored, updated string
		isRefused       bool
	}{
		"exchange":                     {stored, `{"k":{"n":"b"},"l":{"n":"a"},"m":{"n":"c"}}`, true},
		"rotation":                     {stored, `{"k":{"n":"b"},"l":{"n":"c"},"m":{"n":"a"}}`, true},
		"move and clear":               {stored, `{"k":{"n":"b"},"l":{"n":""},"m":{"n":"c"}}`, true},
		"equal unknown fields":         {stored, `{"k":{"n":"a"},"l":{"n":"c"},"m":{"n":"b"}}`, false},
		"advancing states":             {stored, `{"k":{"n":"b"},"l":{"n":"c"},"m":{"n":"d"}}`, false},
		"state of an unchanged object": {stored, `{"k":{"n":"b"},"l":{"n":"b"},"m":{"n":"c"}}`, false},
		"quantity of an unchanged object": {
			`{"k":{"n":"a","c":5,"x":1},"l":{"n":"a","c":4,"x":2}}`, `{"k":{"n":"a","c":4},"l":{"n":"a","c":4}}`, false,
		},
		"new values":                  {stored, `{"k":{"n":"d"},"l":{"n":"d"},"m":{"n":"c"}}`, false},
		"zero value":                  {`{"k":{"n":"a","x":1},"l":{"n":"","x":2}}`, `{"k":{"n":""},"l":{"n":""}}`, false},
		"copy without unknown fields": {`{"k":{"n":"a"},"l":{"n":"b","x":2}}`, `{"k":{"n":"b"},"l":{"n":"b"}}`, false},
		"exchange beside an equal object": {
			`{"k":{"n":"a","x":1},"l":{"n":"b","x":2},"m":{"n":"a","x":1}}`, `{"k":{"n":"b"},"l":{"n":"a"},"m":{"n":"d"}}`, true,
		},
		"transfer": {
			`{"k":{"n":"a","c":1,"x":1},"l":{"n":"a","c":2,"x":2}}`, `{"k":{"n":"a","c":2},"l":{"n":"a","c":1}}`, false,
		},
	} {
		_, err := KeepUnknownFields[map[string]line](require(FromJSON([]byte(test.stored))), require(FromJSON([]byte(test.updated))))
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestKnownIssueExchangedNumbersKeepTheFieldsOfTheirKeys(t *testing.T) {
	require := requireBytes(t)
	stored := require(FromJSON([]byte(`{"k":{"ID":7,"x":1},"l":{"ID":8,"x":2}}`)))
	updated := require(FromJSON([]byte(`{"k":{"ID":8},"l":{"ID":7}}`)))
	expected := require(FromJSON([]byte(`{"k":{"ID":8,"x":2},"l":{"ID":7,"x":1}}`)))
	var violation error
	if merged, err := KeepUnknownFields[map[string]struct{ ID int }](stored, updated); err == nil && !Equal(merged, expected) {
		violation = fmt.Errorf("the exchange gives %s", require(ToJSON(merged)))
	}
	testkit.ExpectFailure(t, violation)
}

type modelLists[Element any] struct {
	Head  Element      `json:"head,omitzero"`
	Lists [3][]Element `json:"lists"`
}

// editLists moves or removes random elements.
func (l *modelLists[Element]) editLists(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	for range 1 + random.IntN(30) {
		source, target := &l.Lists[random.IntN(3)], &l.Lists[random.IntN(3)]
		if len(*source) == 0 {
			continue
		}
		index := random.IntN(len(*source))
		element := (*source)[index]
		*source = slices.Delete(*source, index, index+1)
		if random.IntN(4) > 0 {
			*target = slices.Insert(*target, random.IntN(len(*target)+1), element)
		}
	}
}

// The model makes the same update with a type that declares every field, and encodes it with encoding/json.
func TestRandomMovesAgreeWithTheCompleteType(t *testing.T) {
	type olderElement struct{ ID int }
	type newerElement struct {
		ID        int
		Surcharge json.Number `json:",omitempty"`
	}
	require := requireBytes(t)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := modelLists[newerElement]{Head: newerElement{random.IntN(2), "7"}}
		for id := range []int{1, 5, 3 * 24, 3 * 256}[min(seed%16/5, 3)] { // The lengths at which a CBOR head grows.
			surcharge := []string{"", fmt.Sprint(id), fmt.Sprint(id, ".50")}[random.IntN(2+int(seed%2))]
			model.Lists[id%3] = append(model.Lists[id%3], newerElement{id + 2, json.Number(surcharge)})
		}
		stored := require(Marshal(model))
		var value modelLists[olderElement]
		if err := Unmarshal(stored, &value); err != nil {
			t.Fatal(err)
		}
		value.editLists(seed)
		model.editLists(seed)
		value.Head.ID = random.IntN(2)
		model.Head.ID = value.Head.ID
		actual := require(ToJSON(require(KeepUnknownFields[modelLists[olderElement]](stored, require(Marshal(value))))))
		expected := require(json.Marshal(model))
		if !reflect.DeepEqual(decodeWithExactNumbers(actual), decodeWithExactNumbers(expected)) {
			t.Fatalf("seed %d: got %s, expected %s", seed, actual, expected)
		}
	}
}

// countedValue counts the calls of its method UnmarshalJSON in decodingCount.
type countedValue struct{ olderValue }

var decodingCount int

func (v *countedValue) UnmarshalJSON(text []byte) error {
	decodingCount++
	return v.olderValue.UnmarshalJSON(text)
}

func TestFormerNamesInMapEntriesTakeLinearTime(t *testing.T) {
	const entryCount = 200
	require, stored, updated := requireBytes(t), map[int]any{}, map[int]olderValue{}
	for key := range entryCount {
		stored[key], updated[key] = map[string]int{"former_count": 1}, olderValue{Count: 2}
	}
	decodingCount = 0
	merged := require(KeepUnknownFields[map[int]countedValue](require(Marshal(stored)), require(Marshal(updated))))
	if !Equal(merged, require(Marshal(updated))) || decodingCount > 10*entryCount {
		t.Errorf("%d decodings of %d entries give %.100s", decodingCount, entryCount, require(ToJSON(merged)))
	}
}

func TestObjectFromARemovedParentKeepsItsFieldsOrIsRefused(t *testing.T) {
	type order struct {
		Payee *leg           `json:"payee,omitempty"`
		Legs  map[string]leg `json:"legs,omitempty"`
	}
	type ledger struct {
		Orders   map[string]order `json:"orders,omitempty"`
		Approved *leg             `json:"approved,omitempty"`
		Queue    []leg            `json:"queue,omitempty"`
	}
	const known, complete = `{"carrier":"a"}`, `{"x":1,"carrier":"a"}`
	require := requireBytes(t)
	for _, parent := range []string{`{"payee":` + complete + `}`, `{"legs":{"k":` + complete + `}}`} {
		// An empty expected text stands for an error.
		for updated, expected := range map[string]string{
			`{"approved":` + known + `}`:  "",
			`{"queue":[` + known + `]}`:   `{"queue":[` + complete + `]}`,
			`{"queue":[{"carrier":"b"}]}`: `{"queue":[{"carrier":"b"}]}`,
		} {
			stored := require(FromJSON([]byte(`{"orders":{"o":` + parent + `}}`)))
			merged, err := KeepUnknownFields[ledger](stored, require(FromJSON([]byte(updated))))
			if (err != nil) != (expected == "") || err == nil && !Equal(merged, require(FromJSON([]byte(expected)))) {
				t.Errorf("%s to %s: got %s, %v; expected %q", parent, updated, require(ToJSON(merged)), err, expected)
			}
		}
	}
}

func TestCBORNamesOfProtocol1AreDeclaredFields(t *testing.T) {
	type element struct {
		Amount int `json:"amount" cbor:"a"`
		Count  int `json:"count" cbor:"1,keyasint"`
	}
	require := requireBytes(t)
	value := []element{{1, 2}, {3, 4}}
	stored := require(cbor.Marshal(value))
	for index := range value {
		value[index].Amount += 10
		updated := require(Marshal(value))
		stored = require(KeepUnknownFields[[]element](stored, updated))
		if !Equal(stored, updated) {
			t.Fatalf("got %s, expected %s", require(ToJSON(stored)), require(ToJSON(updated)))
		}
	}
}

// The program assigns l to k. An update of k in place gives the same value, and must keep the field of k.
func TestKnownIssueCopiedObjectGetsTheFieldsOfItsKey(t *testing.T) {
	for name, test := range map[string]struct{ updated, expected string }{
		"copy":            {`{"k":{"N":"b"},"l":{"N":"b"}}`, `{"k":{"N":"b","x":2},"l":{"N":"b","x":2}}`},
		"copy and change": {`{"k":{"N":"c"},"l":{"N":"b"}}`, `{"k":{"N":"c","x":2},"l":{"N":"b","x":2}}`},
		"move and refill": {`{"k":{"N":"b"},"l":{"N":"c"}}`, `{"k":{"N":"b","x":2},"l":{"N":"c"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			require := requireBytes(t)
			stored := require(FromJSON([]byte(`{"k":{"N":"a","x":1},"l":{"N":"b","x":2}}`)))
			merged, err := KeepUnknownFields[map[string]struct{ N string }](stored, require(FromJSON([]byte(test.updated))))
			var violation error
			if err == nil && !Equal(merged, require(FromJSON([]byte(test.expected)))) {
				violation = fmt.Errorf("the update gives %s, expected %s", require(ToJSON(merged)), test.expected)
			}
			testkit.ExpectFailure(t, violation)
		})
	}
}

func TestKnownIssueUpdateToStateOfDeletedEntryIsRefused(t *testing.T) {
	testkit.ExpectFailure(t, mergeTexts[map[string]struct{ State string }](t,
		`{"1":{"State":"active"},"2":{"State":"planned","Note":"fragile"}}`, `{"2":{"State":"active"}}`))
}
