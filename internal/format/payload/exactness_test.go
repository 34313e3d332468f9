package payload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

func TestClientFloat32DecodesToItsExactValue(t *testing.T) {
	require, random := requireBytes(t), rand.New(rand.NewPCG(1, 1))
	numbers := []float32{1048576.25, 2500000.75, 1 << 32, 250_000_016, 0.1}
	for range 2000 {
		numbers = append(numbers, float32(math.Ldexp(random.NormFloat64(), random.IntN(120)-60)))
	}
	for _, number := range numbers {
		data := Parts{Encoding: EncodingCBOR, CBOR: require(appendCBOR(nil, []float32{number}))}.Join()
		var wide, printed [1]float64
		var narrow [1]float32
		err := errors.Join(Unmarshal(data, &wide), Unmarshal(data, &narrow), json.Unmarshal(require(ToJSON(data)), &printed))
		if err != nil || wide[0] != float64(number) || printed != wide || narrow[0] != number {
			t.Fatalf("%v decodes to %v and %v, and prints as %v: %v", float64(number), wide, narrow, printed, err)
		}
		var integer [1]int64
		if Unmarshal(data, &integer) == nil && float64(integer[0]) != float64(number) {
			t.Fatalf("%v decodes to the integer %d", float64(number), integer[0])
		}
	}
}

func TestTwoNamesForOneMapKeyAreRefused(t *testing.T) {
	require := requireBytes(t)
	for text, target := range map[string]any{
		`{"07":100,"7":200}`:       new(map[int]int64),
		`[{"a":{"+0":1,"-0":2}}]`:  new([]struct{ A map[int8]int }),
		`{"::1":1,"0:0::0:1":200}`: new(map[netip.Addr]int),
	} {
		if err := Unmarshal(require(FromJSON([]byte(text))), target); !errors.Is(err, errDuplicate) {
			t.Errorf("%s decodes to %v with the error %v, expected %v", text, target, err, errDuplicate)
		}
	}
}

type textLabel struct{ text string }

func (l textLabel) MarshalJSON() ([]byte, error) { return json.Marshal(l.text) }

func TestInvalidTextBehindMarshalJSONIsRefused(t *testing.T) {
	for _, value := range []any{textLabel{"Z\xc3"}, map[string]any{"a": []*textLabel{{"\xff"}}}} {
		if _, err := Marshal(value); !errors.Is(err, errInvalidText) {
			t.Errorf("%+v has the error %v, expected %v", value, err, errInvalidText)
		}
	}
	for _, value := range []any{
		textLabel{"\ufffd"}, []json.RawMessage{[]byte(`"\ufffd"`)}, []any{textLabel{`\ufffd`}, []byte{0xff}},
		[]any{json.RawMessage(`"\ufffd"`), []byte{0xff}},
	} {
		if _, err := Marshal(value); err != nil {
			t.Errorf("%+v has the error %v", value, err)
		}
	}
}

// compareCodec checks every encoder and decoder of T on value.
func compareCodec[T any](t *testing.T, value T) {
	t.Helper()
	require, codec := requireBytes(t), NewCodec[T]()
	text := require(json.Marshal(&value))
	if !compareWithEncodingJSON(t, reflect.TypeFor[T](), text) {
		t.Fatalf("%.100s does not decode as %T", text, value)
	}
	if actual := require(codec.EncodeJSON(make([]byte, 128), &value)); !bytes.Equal(actual, text) {
		t.Fatalf("EncodeJSON of %T returns %.100s, expected %.100s", value, actual, text)
	}
	data := require(codec.Marshal(make([]byte, 128), &value))
	if expected := require(Marshal(value)); !bytes.Equal(data, expected) {
		t.Fatalf("Codec.Marshal of %T returns %.100x, expected %.100x", value, data, expected)
	}
	for syntax, encoded := range map[Syntax][]byte{LenientPayload: data, StrictPayload: data, JSONText: text} {
		var decoded T
		if codec.DecodeFlat(encoded, syntax, &decoded, &StringArena{}) && !reflect.DeepEqual(decoded, value) {
			t.Fatalf("DecodeFlat of %.100s with syntax %d returns %.100v", text, syntax, decoded)
		}
	}
}

func TestCodecsAgreeWithEncodingJSONAtSizeBoundaries(t *testing.T) {
	for _, boundary := range []int{1, 4, 8, 16, 24, 64, 128, 256, 1024, 16384, 65536} {
		for length := boundary - 1; length <= boundary+1; length++ {
			for _, suffix := range []string{"", "é", `"`, "<", "\u2028", "\x7f"} {
				text := strings.Repeat("x", max(0, length-len(suffix))) + suffix
				compareCodec(t, flatSample{Name: text, Note: suffix})
				compareCodec(t, map[string]any{text: text, "price": 1.5})
			}
			compareCodec(t, make([]byte, length))
			compareCodec(t, make([]bool, length))
			members, entries := map[string]int{}, map[int]json.Number{}
			for index := range min(length, 1025) {
				members[fmt.Sprint(index)], entries[index-length/2] = index, "1.50"
			}
			compareCodec(t, members)
			compareCodec(t, entries)
		}
	}
	for shift := range 64 {
		for _, n := range []uint64{1<<shift - 1, 1 << shift, -(1 << shift), ^(1 << shift), uint64(shift - 32)} {
			compareCodec(t, flatSample{
				Amount: int64(n), Small: int8(n), Count: n, Port: uint16(n), Offset: int32(n), Mask: uint32(n),
				Short: int16(n), Level: uint8(n),
			})
			compareCodec(t, struct{ Units [1]big.Int }{[1]big.Int{*new(big.Int).Lsh(big.NewInt(int64(n|1)), 2)}})
		}
	}
}

func TestEmbeddedPointerWithMarshalJSONEncodes(t *testing.T) {
	require := requireBytes(t)
	if text := require(ToJSON(require(Marshal(struct{ *big.Int }{big.NewInt(5)})))); string(text) != "5" {
		t.Errorf("got %s, expected 5", text)
	}
}
