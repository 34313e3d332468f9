package payload

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"
)

func TestEqualComparesJSONValues(t *testing.T) {
	// The texts of one row are equal, and differ from those of every other row.
	rows := [][]string{
		{`null`, `{}`},
		{`[]`}, {`[null]`}, {`[{}]`}, {`""`}, {`false`}, {`"false"`}, {`"12"`},
		{`0`, `-0`, `0.0`, `0e5`},
		{`12`, `12.0`, `1.2e1`, `120E-1`, `0.12e+2`},
		{`-12`}, {`120`}, {`1.2`}, {`0.012`},
		{`9007199254740992`}, {`9007199254740993`}, {`99999999999999.98`}, {`99999999999999.99`},
		{`100000000000000000000`, `1e20`},
		{`{"a":1,"bb":["é"]}`, ` { "bb" : [ "\u00e9" ], "a" : 1 } `},
		{`{"a":1}`}, {`{"a":1,"b":0}`}, {`{"a":1,"b":null}`},
		{`[1,2]`}, {`[2,1]`}, {`["ab","c"]`}, {`["a","bc"]`}, {`[[1],2]`}, {`[[1,2]]`},
		{`"2030-01-01T10:00:00Z"`, `"2030-01-01T12:00:00+02:00"`, `"2030-01-01T10:00:00.000Z"`},
		{`"2030-01-01T10:00:00+02:00"`}, {`"2030-01-01T10:00:00.000000001Z"`},
	}
	type sample struct {
		rowIndex int
		text     string
		data     []byte
	}
	samples := []sample{{text: "an absent payload"}}
	for rowIndex, row := range rows {
		for _, text := range row {
			data, err := FromJSON([]byte(text))
			if err != nil {
				t.Fatal(err)
			}
			samples = append(samples, sample{rowIndex, text, data})
		}
	}
	for _, a := range samples {
		for _, b := range samples {
			if actual := Equal(a.data, b.data); actual != (a.rowIndex == b.rowIndex) {
				t.Errorf("Equal(%s, %s) is %t", a.text, b.text, actual)
			}
		}
	}
}

func TestEqualAcceptsInputRoundedByFormatVersion2(t *testing.T) {
	exact, err := FromJSON([]byte(`99999999999999.99`))
	if err != nil || !Equal(Split(exact).CBOR, exact) {
		t.Errorf("%x differs from its CBOR part (error: %v)", exact, err)
	}
}

func TestEqualAcceptsEncodingOfProtocol1Client(t *testing.T) {
	// That client encodes a []byte, a float32, a map[int]bool and a time.Time with an offset like this.
	released, err := hex.DecodeString("a4" + "6162420102" + "6166fa3dcccccd" + "616da202f50af4" +
		"617474" + hex.EncodeToString([]byte("2030-01-01T10:00:00Z")))
	if err != nil {
		t.Fatal(err)
	}
	retry, err := FromJSON([]byte(`{"t":"2030-01-01T12:00:00+02:00","m":{"10":false,"2":true},"f":0.1,"b":"AQI="}`))
	if err != nil || !Equal(released, retry) {
		t.Errorf("%x differs from %x (error: %v)", released, retry, err)
	}
}

func TestCanonicalIntegerMatchesItsText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	arguments := []uint64{0, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64}
	for exponent, power := 0, uint64(1); exponent < 20; exponent, power = exponent+1, power*10 {
		arguments = append(arguments, power-1, power, power+1, random.Uint64()/power*power, random.Uint64N(power))
	}
	for _, argument := range arguments {
		for _, major := range []byte{majorUnsigned, majorNegative} {
			integer := item{head: head{major: major, argument: argument}}
			text := integer.getInteger().String()
			expected := appendString(nil, majorUnsigned, normalizeNumber(text))
			if actual := appendCanonicalValue(nil, integer); string(actual) != string(expected) {
				t.Errorf("the canonical form of %s is %q, expected %q", text, actual, expected)
			}
		}
	}
}

func BenchmarkCanonicalize(b *testing.B) {
	data, err := FromJSON([]byte(`{"shipper":"shipper-1234","carrier":"carrier-56","lane":"CNSHA-NLRTM","base":90000,"fuel_litres":300,"escrow":160000}`))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		_, _ = Canonicalize(data, ExactFloats)
	}
}
