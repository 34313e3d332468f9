package payload

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// maxDescribedValues bounds the work of MarshalGoFields, also for a cyclic value.
const maxDescribedValues = 1 << 18

// MarshalGoFields returns a payload that shows value as a program sees it: by the names of its Go fields, including
// unexported ones, without struct tags and methods. Zero scalars and nil are null, and other scalars are text. It
// returns nil if value is too large.
func MarshalGoFields(value any) []byte {
	d := describer{remainingCount: maxDescribedValues}
	tree := d.describeValue(reflect.ValueOf(value), limits.MaxPayloadDepth)
	if d.remainingCount < 0 {
		return nil
	}
	data, _ := appendCBOR(nil, tree)
	return data
}

type describer struct{ remainingCount int }

func (d *describer) describeValue(value reflect.Value, remainingDepth int) any {
	d.remainingCount--
	switch kind := value.Kind(); {
	case d.remainingCount < 0 || !value.IsValid() || kind != reflect.Struct && value.IsZero():
		return nil
	case value.Type() == reflect.TypeFor[time.Time]() && value.CanInterface():
		return value.Interface().(time.Time).Format(time.RFC3339Nano)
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
		return nil
	}
	members := map[string]any{}
	switch value.Kind() {
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			members[field.Name] = d.describeValue(fieldValue, remainingDepth-1)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			members[fmt.Sprint(d.describeValue(key, remainingDepth-1))] = d.describeValue(element, remainingDepth-1)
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
