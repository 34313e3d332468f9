package reprisetest_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

// typeVersion is the type with which one of two releases decodes a value.
type typeVersion struct {
	valueType reflect.Type
	// Unless refusedClass is zero, Validate refuses one of three classes of values.
	refusedClass uint32
}

// typeVersions holds the types of the present seed, because the SDK's generic functions accept no reflect.Type.
var typeVersions [2]typeVersion

// dynamicValue decodes as typeVersions[len(Index)].
type dynamicValue[Index [0]bool | [1]bool] struct {
	value any
	class uint32
}

func (d *dynamicValue[Index]) UnmarshalJSON(text []byte) error {
	d.value, d.class = reflect.New(typeVersions[len(*new(Index))].valueType).Interface(), 1+crc32.ChecksumIEEE(text)%3
	return json.Unmarshal(text, d.value)
}

func (d dynamicValue[Index]) Validate() error {
	if d.class == typeVersions[len(*new(Index))].refusedClass {
		return errors.New("the class is refused")
	}
	return nil
}

// formatUsedFields is what a program computes from value. It uses the fields that have the tag "id", whatever their names.
func formatUsedFields(value reflect.Value) (text string) {
	var parts []string
	switch value := reflect.Indirect(value); {
	case !value.IsValid() || value.IsZero():
		return ""
	case value.Kind() == reflect.Pointer:
		return formatUsedFields(value)
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if text := formatUsedFields(fieldValue); text != "" && field.Tag.Get("id") != "" {
				parts = append(parts, field.Tag.Get("id")+":"+text)
			}
		}
	case value.Kind() == reflect.Map || value.Kind() == reflect.Slice:
		for key, element := range value.Seq2() {
			parts = append(parts, fmt.Sprint(key, "=", formatUsedFields(element)))
		}
	case value.CanFloat():
		return fmt.Sprint(value, reflect.ValueOf(value.Float()*1000/7).Convert(value.Type()))
	case value.CanInt():
		return fmt.Sprint(value, reflect.ValueOf(value.Int()*1000/7).Convert(value.Type()))
	default:
		return fmt.Sprint(value)
	}
	if len(parts) == 0 {
		return ""
	}
	return fmt.Sprint(slices.Sorted(slices.Values(parts)))
}

// newDynamicReader returns a program that reads a value from origin, waits, and then uses it.
func newDynamicReader[Index [0]bool | [1]bool](origin string) reprise.Program {
	useValue := func(tx *reprise.Tx, read dynamicValue[Index]) (string, error) {
		tx.Sleep(time.Hour)
		return formatUsedFields(reflect.ValueOf(read.value)), nil
	}
	if origin == "input" {
		return reprise.NewProgram("read", useValue)
	}
	return reprise.NewProgram("read", func(tx *reprise.Tx, _ json.RawMessage) (text string, err error) {
		var message reprise.Message[dynamicValue[Index]]
		switch origin {
		case "map":
			message.Value, _, _ = reprise.NewMap[string, dynamicValue[Index]]("dynamic").Get(tx, "k")
		case "reply":
			message.Value, _ = reprise.NewEndpoint[int, dynamicValue[Index]]("dynamic").Fetch(tx, 0)
		default:
			// A rejection does not change the requests of this loop.
			key := reprise.NewTopic[dynamicValue[Index]]("dynamic").Key("k")
			for tx.Select(key.Into(&message), reprise.After(time.Hour)) == 0 {
				text += "received " + formatUsedFields(reflect.ValueOf(message.Value.value))
			}
			return text, nil
		}
		return useValue(tx, message.Value)
	})
}

type typeGenerator struct {
	*rand.Rand
	fieldCount int
}

func drawElement[T any](g *typeGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

var memberNames = []string{"a", "b", "c", "d"}

func (g *typeGenerator) drawKeyType() reflect.Type {
	return drawElement(g, reflect.TypeFor[string](), reflect.TypeFor[int]())
}

func (g *typeGenerator) drawType(depth int) reflect.Type {
	switch kind := g.IntN(6); {
	case depth == 0 || kind == 0:
		return reflect.TypeOf(drawElement[any](g, int64(0), int16(0), float64(0), float32(0), json.Number(""), ""))
	case kind == 1:
		return drawElement(g, reflect.SliceOf, reflect.PointerTo)(g.drawType(depth - 1))
	case kind == 2:
		return reflect.MapOf(g.drawKeyType(), g.drawType(depth-1))
	}
	var fields []reflect.StructField
	for _, index := range g.Perm(len(memberNames))[:1+g.IntN(3)] {
		fields = append(fields, g.newField(memberNames[index], strconv.Itoa(g.fieldCount), g.drawType(depth-1)))
	}
	return reflect.StructOf(fields)
}

func (g *typeGenerator) newField(memberName, id string, fieldType reflect.Type) reflect.StructField {
	g.fieldCount++
	return reflect.StructField{Name: fmt.Sprint("F", g.fieldCount), Type: fieldType, Tag: formatTag(memberName, id)}
}

func formatTag(memberName, id string) reflect.StructTag {
	return reflect.StructTag(fmt.Sprintf("json:%q id:%q", memberName, id))
}

// changeType returns a later version of original.
func (g *typeGenerator) changeType(original reflect.Type) reflect.Type {
	switch original.Kind() {
	case reflect.Struct:
		return g.changeStruct(original)
	case reflect.Map:
		return reflect.MapOf(g.drawKeyType(), g.changeType(original.Elem()))
	case reflect.Slice:
		return reflect.SliceOf(g.changeType(original.Elem()))
	case reflect.Pointer:
		return reflect.PointerTo(g.changeType(original.Elem()))
	}
	return drawElement(g, original, original, original, original, reflect.PointerTo(original), g.drawType(0))
}

func (g *typeGenerator) changeStruct(original reflect.Type) reflect.Type {
	fields := slices.Collect(original.Fields())
	for index := range fields {
		fields[index].Type = g.changeType(fields[index].Type)
	}
	first, last := &fields[0], &fields[len(fields)-1]
	switch g.IntN(8) {
	case 0, 1:
		*first = g.newField(first.Tag.Get("json"), first.Tag.Get("id"), first.Type)
	case 2:
		first.Tag = formatTag(drawElement(g, memberNames...), first.Tag.Get("id"))
	case 3:
		first.Tag, last.Tag = formatTag(last.Tag.Get("json"), first.Tag.Get("id")), formatTag(first.Tag.Get("json"), last.Tag.Get("id"))
	case 4:
		fields = append(fields, g.newField(drawElement(g, memberNames...), "", g.drawType(0)))
	case 5:
		fields = fields[1:]
	}
	return reflect.StructOf(fields)
}

// drawValue returns a value whose JSON usually decodes as valueType.
func (g *typeGenerator) drawValue(valueType reflect.Type, hasUnknownMembers bool) any {
	members := map[string]any{}
	switch valueType.Kind() {
	case reflect.Struct:
		if hasUnknownMembers {
			members[drawElement(g, memberNames...)] = 3
		}
		for field := range valueType.Fields() {
			if g.IntN(5) > 0 {
				members[field.Tag.Get("json")] = g.drawValue(field.Type, hasUnknownMembers)
			}
		}
	case reflect.Map:
		for range g.IntN(3) {
			members[drawElement(g, "0", "7", "42", "0042", "+7")] = g.drawValue(valueType.Elem(), hasUnknownMembers)
		}
	case reflect.Slice:
		return []any{g.drawValue(valueType.Elem(), hasUnknownMembers), g.drawValue(valueType.Elem(), hasUnknownMembers)}
	case reflect.Pointer:
		return g.drawValue(valueType.Elem(), hasUnknownMembers)
	case reflect.String:
		return drawElement(g, "1", "1.50", "2")
	case reflect.Float32, reflect.Float64:
		return drawElement(g, 0, 1, 0.1, 1<<24+1)
	default:
		return drawElement(g, 0, 1, 2, 300, 1<<53+1)
	}
	return members
}

// migrateDynamicReader migrates one of two equal transactions, and returns the results of both if that is accepted.
func migrateDynamicReader(t *testing.T, origin string, value json.RawMessage) (results [2]string, err error) {
	c := reprisetest.NewWithGroups(t, 1, newDynamicReader[[0]bool](origin), reprise.NewProgram("store", func(tx *reprise.Tx, _ int) (int, error) {
		reprise.NewTopic[json.RawMessage]("dynamic").Key("k").Publish(tx, value)
		return 0, reprise.NewMap[string, json.RawMessage]("dynamic").Set(tx, "k", value)
	}))
	c.SetReplayCount(1)
	reprisetest.MockReadOnlyEndpoint(c, reprise.NewEndpoint[int, json.RawMessage]("dynamic"), func(int) (json.RawMessage, error) { return value, nil })
	c.Start("store", "store", 0).RequireCommit(0)
	pinned, err := c.TryStart("pinned", "read", value)
	if err != nil {
		return results, err
	}
	migrated := c.Start("migrated", "read", value)
	c.Deploy(newDynamicReader[[1]bool](origin))
	if err := migrated.TryMigrate(); err != nil {
		return results, err
	}
	pinned.RequireCommit(nil).DecodeResult(&results[0])
	migrated.RequireCommit(nil).DecodeResult(&results[1])
	return results, nil
}

func TestAcceptedMigrationBetweenRandomTypesKeepsTheOutcome(t *testing.T) {
	if testing.Short() {
		t.Skip("the test takes up to a minute with the race detector")
	}
	const seedCount = 2000
	var acceptedCount int
	for seed := range uint64(seedCount) {
		g := &typeGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
		source, origin := g.drawType(3), drawElement(g, "input", "map", "reply", "topic")
		typeVersions = [2]typeVersion{{source, 0}, {g.changeType(source), g.Uint32N(2)}}
		if origin == "reply" {
			typeVersions[0].refusedClass = g.Uint32N(2)
		}
		value, _ := json.Marshal(g.drawValue(source, origin != "input"))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			results, err := migrateDynamicReader(t, origin, value)
			if results[0] != results[1] {
				t.Errorf("%s %s with the types %v: the result is %q after the migration, expected %q", origin, value, typeVersions, results[1], results[0])
			}
			if err == nil && typeVersions[0].valueType != typeVersions[1].valueType {
				acceptedCount++
			}
		})
	}
	t.Logf("%d migrations between different types were accepted", acceptedCount)
	if acceptedCount < seedCount/10 {
		t.Errorf("expected at least %d", seedCount/10)
	}
}
