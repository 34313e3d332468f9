package holds

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// unstoredFields are set by the record that contains a Participation, or are derived, or only provide memory.
var unstoredFields = []string{
	"Record", "Transaction", "Home", "Number", "index", "createdHoldCount", "holdPointers", "holdStorage", "effectStorage",
}

// setRandomValue leaves each field zero with the probability 1-density, so any field occurs without the others.
func setRandomValue(random *rand.Rand, density float64, value reflect.Value) {
	value = reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem()
	number := 1 + random.IntN(100)
	switch target := value.Addr().Interface().(type) {
	case *progress.Effect:
		*target = progress.AppendEffect(nil, wire.Encode(&programpb.Effect{Kind: progress.EffectAdd, Address: []byte("a"), Delta: int64(number)}))[0]
		return
	case **enginepb.MessageContent:
		*target = &enginepb.MessageContent{Payload: []byte{byte(number)}}
		return
	case *OwnedMessage:
		setRandomValue(random, density, value.FieldByName("Content")) // It is only set and cleared as a whole.
	}
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if !slices.Contains(unstoredFields, field.Name) && random.Float64() < density {
				setRandomValue(random, density, fieldValue)
			}
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		setRandomValue(random, density, value.Elem())
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1+number%3, 3))
		for _, element := range value.Seq2() {
			setRandomValue(random, density, element)
		}
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

// A field that is added to a Participation or a Hold fails this test until the cell keeps it.
func TestCellKeepsEachFieldIndependentlyOfTheOthers(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected, decoded Participation
		setRandomValue(random, random.Float64(), reflect.ValueOf(&expected).Elem())
		decoded.ReadFields(&tables.CellReader{Content: expected.AppendFields(nil)})
		for i, h := range decoded.Holds {
			if !reflect.DeepEqual(h, expected.Holds[i]) {
				t.Fatalf("seed %d: hold %d decodes to %+v, expected %+v", seed, i, h, expected.Holds[i])
			}
			decoded.Holds[i] = expected.Holds[i]
		}
		decoded.createdHoldCount, decoded.holdStorage = 0, expected.holdStorage
		if !reflect.DeepEqual(&decoded, &expected) {
			t.Fatalf("seed %d: the participation decodes to %+v, expected %+v", seed, &decoded, &expected)
		}
	}
}
