package readingcheck

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// parseStructs converts text such as "Price=net Rebate; Name", which has two structs, and a tag after each "=".
func parseStructs(text, tagKey string) (structs [][]declaredField) {
	for declaration := range strings.SplitSeq(text, ";") {
		var fields []declaredField
		for field := range strings.FieldsSeq(declaration) {
			name, tag, _ := strings.Cut(field, "=")
			fields = append(fields, declaredField{name, reflect.StructTag(tagKey + `:"` + tag + `"`)})
		}
		structs = append(structs, fields)
	}
	return structs
}

func TestChangedTagsDoNotMigrateFromProtocol1(t *testing.T) {
	const original, swapped, reply = "Price Rebate", "Price=rebate Rebate=price", `{"price":450,"rebate":5}`
	for name, test := range map[string]struct {
		source, target, reply string
		isRefused             bool
	}{
		"swapped":                   {original, swapped, reply, true},
		"swapped back":              {swapped, original, reply, true},
		"swapped, with a new field": {original, swapped + " Port", reply, true},
		"swapped in a new type":     {original, original + ";" + swapped, reply, true},
		"nested":                    {original, swapped, `{"legs":[{"port":1},` + reply + `]}`, true},
		"duplicate key":             {original, swapped, `{"price":450,"a":1,"a":2}`, true},
		"member of a new field":     {"Price", "Price=net Gross=price", reply, true},
		"absent under the old name": {"Price=cents", "Price", reply, true},
		"rebuild":                   {original + ";" + swapped, original + ";" + swapped, reply, false},
		"not yet recorded":          {original, swapped, `{"port":1}`, false},
		"added field":               {original, original + " Port", reply, false},
		"renamed Go field":          {original, "Cents=price Rebate", reply, false},
		"tag option":                {original, "Price=price,omitzero Rebate=,omitempty", reply, false},
		"unrelated changed type":    {"Value=price; Value Kind", "Value=price Port; Value Kind Size", reply, false},
	} {
		tasks := map[string]*programpb.Task{"json": newReplayTask(t, newRuntime[priceReply](true), test.reply)}
		if input, err := payload.FromJSON([]byte(test.reply)); err == nil {
			tasks["cbor"] = &programpb.Task{Input: input}
		}
		for tagKey, task := range tasks {
			changes := compareTypes(parseStructs(test.source, tagKey), parseStructs(test.target, tagKey))
			if reason := changes.CheckTask(task); (reason != "") != test.isRefused {
				t.Errorf("%s, with %s tags: the reason is %q, expected a refusal: %t", name, tagKey, reason, test.isRefused)
			}
		}
	}
}

func TestStructTypesAreReadFromAnExecutable(t *testing.T) {
	type tagged struct {
		Price  int `json:"rebate"`
		hidden string
	}
	var expected []declaredField
	for field := range reflect.TypeFor[tagged]().Fields() {
		expected = append(expected, declaredField{field.Name, field.Tag})
	}
	path, err := os.Executable()
	testkit.RequireNoError(t, err)
	content, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	structs, err := readStructTypes(content)
	if !slices.ContainsFunc(structs, func(fields []declaredField) bool { return slices.Equal(fields, expected) }) {
		t.Errorf("%d structs with the error %v do not include %+v", len(structs), err, tagged{hidden: ""})
	}
	if _, err := FindTagChanges(content[:4096], content); err == nil {
		t.Error("a truncated executable gives no error")
	}
}

// Both executables have both types, and the target decodes the reply with the other one. Two types that exchange all
// their tags cannot be distinguished from that, even if both gain fields.
func TestKnownIssueSwitchToExistingTypeMigratesFromProtocol1(t *testing.T) {
	type original struct{ Price, Rebate int }
	type swapped struct {
		Price  int `json:"rebate"`
		Rebate int `json:"price"`
	}
	source, target := newRuntime[original](true), newRuntime[swapped](true)
	task := newReplayTask(t, source, `{"price":450,"rebate":5}`)
	const sourceStructs = "Price Rebate; Price=rebate Rebate=price"
	for name, targetStructs := range map[string]string{
		"unchanged types":                 sourceStructs,
		"exchanged tags and added fields": "Price=rebate Rebate=price Port; Price Rebate Currency",
	} {
		t.Run(name, func(t *testing.T) {
			changes := compareTypes(parseStructs(sourceStructs, "json"), parseStructs(targetStructs, "json"))
			var violation error
			Run(task, target.Execute(task), adaptRuntime(source, 1), adaptRuntime(target, 2), Status{}, func(reason string) {
				if reason == "" && changes.CheckTask(task) == "" {
					violation = errors.New("the migration is accepted, and changes the price from 450 to 5")
				}
			})
			testkit.ExpectFailure(t, violation)
		})
	}
}

func TestAddedFieldsMigrateFromProtocol1(t *testing.T) {
	source := parseStructs("ID=order_id Amount; ID=payment_id Amount; Amount", "json")
	task := newReplayTask(t, newRuntime[priceReply](true), `{"order_id":"o","amount":5}`)
	for target, isRefused := range map[string]bool{
		"ID=order_id Amount Currency; ID=payment_id Amount Currency":     false,
		"ID=order_id Amount Currency; ID=payment_id Amount Old=order_id": false,
		"ID=order_id Amount Currency; ID=order_id Amount Fee":            true,
		"ID=order_id Amount Currency; ID=amount Amount=order_id":         true,
	} {
		if reason := compareTypes(source, parseStructs(target, "json")).CheckTask(task); (reason != "") != isRefused {
			t.Errorf("%s: the reason is %q, expected a refusal: %t", target, reason, isRefused)
		}
	}
}
