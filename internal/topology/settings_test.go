package topology

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestApplyDefaultsFillsOnlyZeroFields(t *testing.T) {
	for field := range reflect.TypeFor[Settings]().Fields() {
		settings, expected := Settings{}, Settings{}.ApplyDefaults()
		reflect.ValueOf(&settings).Elem().FieldByIndex(field.Index).SetInt(1)
		reflect.ValueOf(&expected).Elem().FieldByIndex(field.Index).SetInt(1)
		if actual := settings.ApplyDefaults(); actual != expected {
			t.Errorf("%v with defaults is %v, expected %v", settings, actual, expected)
		}
	}
}

func TestManualHasTheDefaultOfEverySetting(t *testing.T) {
	manual, err := os.ReadFile("../../docs/configuration.md")
	testkit.RequireNoError(t, err)
	var documented Settings
	for field := range reflect.TypeFor[Settings]().Fields() {
		key := regexp.MustCompile(`\w+`).FindString(field.Tag.Get("toml"))
		row := regexp.MustCompile("\\| `" + key + "` \\| `?(\"?\\d\\w*\"?)").FindSubmatch(manual)
		if row == nil {
			t.Fatalf("the manual has no table row with the default of %s", key)
		}
		testkit.RequireNoError(t, toml.Unmarshal(fmt.Appendf(nil, "%s = %s", key, row[1]), &documented))
	}
	if expected := (Settings{}).ApplyDefaults(); documented != expected {
		t.Errorf("the manual has the defaults %v, expected %v", documented, expected)
	}
}
