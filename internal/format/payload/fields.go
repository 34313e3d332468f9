package payload

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// These limits bound the work of MarshalGoFields, also for a cyclic value.
const (
	maxDescribedValues = 1 << 18
	maxDescribedDepth  = limits.MaxPayloadDepth
)

// annotationPrefix begins no Go name and no described key. A map has a member with that name. A struct has the JSON
// name of each field under that prefix and the field's Go name.
const annotationPrefix = "\x00"

// MarshalGoFields returns a payload that shows value as a program sees it: by the names of its Go fields, including
// unexported ones, without methods. Zero scalars and nil are null, and other scalars are text. It returns nil if
// value is too large. A migration compares the results of different SDKs, so only annotations may be added.
func MarshalGoFields(value any) []byte {
	d := newDescriber()
	tree := d.describeValue(reflect.ValueOf(value), maxDescribedDepth)
	if d.remainingCount < 0 {
		return nil
	}
	data, _ := appendCBOR(nil, tree)
	return data
}

type describer struct{ remainingCount int }

func newDescriber() *describer { return &describer{remainingCount: maxDescribedValues} }

func (d *describer) describeValue(value reflect.Value, remainingDepth int) any {
	d.remainingCount--
	switch kind := value.Kind(); {
	case d.remainingCount < 0 || !value.IsValid() || kind != reflect.Struct && value.IsZero():
		return nil
	case value.Type() == reflect.TypeFor[time.Time]() && value.CanInterface():
		return value.Interface().(time.Time).Format(time.RFC3339Nano)
	case value.Type() == reflect.TypeFor[UnknownFields]():
		return true // A later type may declare its members, but must still keep the others.
	case value.Type() == reflect.TypeFor[*time.Location]():
		return nil // It contains a cache.
	case kind == reflect.Pointer || kind == reflect.Interface:
		return d.describeElement(value, remainingDepth)
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return hex.EncodeToString(value.Bytes())
	case kind == reflect.Struct || kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
		return d.describeContainer(value, remainingDepth)
	case value.CanInt():
		return strconv.FormatInt(value.Int(), 10)
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10)
	case value.CanFloat():
		return strconv.FormatFloat(value.Float(), 'f', -1, 64)
	case kind == reflect.Bool:
		return true
	case kind == reflect.String:
		quoted := strconv.Quote(value.String()) // CBOR text must be valid UTF-8.
		return quoted[1 : len(quoted)-1]
	}
	return nil
}

// describeElement describes a pointer or an interface that is not nil.
func (d *describer) describeElement(value reflect.Value, remainingDepth int) any {
	element := d.describeValue(value.Elem(), remainingDepth)
	if element == nil {
		element = "zero"
	}
	if text, isText := element.(string); isText && value.Kind() == reflect.Interface {
		return fmt.Sprintf("%s(%s)", value.Elem().Kind(), text)
	}
	return element
}

func (d *describer) describeContainer(value reflect.Value, remainingDepth int) any {
	if remainingDepth == 0 {
		d.remainingCount = -1
		return nil
	}
	members := map[string]any{}
	switch value.Kind() {
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			members[field.Name] = d.describeValue(fieldValue, remainingDepth-1)
			members[annotationPrefix+field.Name] = getJSONName(field)
		}
	case reflect.Map:
		members[annotationPrefix] = true
		for key, element := range value.Seq2() {
			members[d.describeKey(key, remainingDepth-1)] = d.describeValue(element, remainingDepth-1)
		}
	default:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = d.describeValue(value.Index(index), remainingDepth-1)
		}
		return elements
	}
	return members
}

func (d *describer) describeKey(key reflect.Value, remainingDepth int) string {
	return fmt.Sprint(removeAnnotations(d.describeValue(key, remainingDepth)))
}

// removeAnnotations modifies and returns the description of a map key.
func removeAnnotations(description any) any {
	members, _ := description.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		removeAnnotations(members[name])
		if strings.HasPrefix(name, annotationPrefix) {
			delete(members, name)
		}
	}
	elements, _ := description.([]any)
	for _, element := range elements {
		removeAnnotations(element)
	}
	return description
}

func getJSONName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return cmp.Or(name, field.Name)
}
