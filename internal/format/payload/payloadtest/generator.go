package payloadtest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
)

// literals are in the form in which a payload keeps them, so that a json.RawMessage compares equal.
var literals = strings.Fields(`null true false 0 -0 1 -1 12 127 128 255 256 2.0 1.6e5 1E2 0.1 19.99 19.90 1e21 1e-7
	99999999999999.99 9007199254740993 9223372036854775807 -9223372036854775808 18446744073709551615
	123456789012345678901234567890 1799366400000 "" "12" "-7" "19.99" "true" "text" "ü" "AAEC" "127.0.0.1"
	"2027-01-08" "2027-01-08T09:00:00Z" "2027-01-08T09:00:00.5+09:30" "0001-01-01T00:00:00Z"
	[] [1,2] [1.50,"a"] {} {"a":1} {"A":2.0,"a":[null]}`)

// Generator makes seeded random choices.
type Generator struct{ random *rand.Rand }

// NewGenerator returns the generator for seed.
func NewGenerator(seed uint64) Generator { return Generator{rand.New(rand.NewPCG(seed, 0))} }

func pickElement[T any](g Generator, elements ...T) T { return elements[g.random.IntN(len(elements))] }

// NewType returns a type with at most depth levels. Half of them contain only booleans, integers and strings.
func (g Generator) NewType(depth int) reflect.Type {
	leaves := []reflect.Type{
		reflect.TypeFor[bool](), reflect.TypeFor[string](), reflect.TypeFor[int64](), reflect.TypeFor[uint16](),
	}
	if g.random.IntN(2) == 0 {
		return g.composeType(depth, leaves, []string{"", ",omitempty"})
	}
	leaves = append(leaves, reflect.TypeFor[big.Int](), reflect.TypeFor[Decimal](), reflect.TypeFor[Sample]())
	for field := range reflect.TypeFor[Sample]().Fields() {
		leaves = append(leaves, field.Type)
	}
	return g.composeType(depth, leaves, []string{"", "", ",omitempty", ",omitzero", ",string"})
}

func (g Generator) composeType(depth int, leaves []reflect.Type, options []string) reflect.Type {
	if depth == 0 {
		return pickElement(g, leaves...)
	}
	newPart := func() reflect.Type { return g.composeType(g.random.IntN(depth), leaves, options) }
	switch g.random.IntN(9) {
	case 0:
		return reflect.PointerTo(newPart())
	case 1:
		return reflect.SliceOf(newPart())
	case 2:
		return reflect.ArrayOf(2, newPart())
	case 3:
		return reflect.MapOf(pickElement(g, reflect.TypeFor[string](), reflect.TypeFor[int]()), newPart())
	}
	fields := make([]reflect.StructField, 1+g.random.IntN(4))
	for index := range fields {
		name := pickElement(g, "", "k", fmt.Sprint("name_", index), fmt.Sprint("n", index))
		tag := reflect.StructTag(fmt.Sprintf(`json:"%s%s"`, name, pickElement(g, options...)))
		fields[index] = reflect.StructField{Name: fmt.Sprint("Field", index), Type: newPart(), Tag: tag}
	}
	return reflect.StructOf(fields)
}

// NewText returns JSON for valueType. With the probability faultRate, each part is chosen without regard to its type.
func (g Generator) NewText(valueType reflect.Type, faultRate float64) string {
	if g.random.Float64() < faultRate {
		return pickElement(g, literals...)
	}
	var parts []string
	switch kind := valueType.Kind(); {
	case reflect.PointerTo(valueType).NumMethod() > 0 || kind != reflect.Struct && g.random.IntN(5) == 0:
	case kind == reflect.Pointer:
		return g.NewText(valueType.Elem(), faultRate)
	case kind == reflect.Slice || kind == reflect.Array:
		for range g.random.IntN(4) {
			parts = append(parts, g.NewText(valueType.Elem(), faultRate))
		}
		return "[" + strings.Join(parts, ",") + "]"
	case kind == reflect.Map:
		for _, key := range g.random.Perm(14)[:g.random.IntN(4)] {
			parts = append(parts, fmt.Sprintf(`"%d":%s`, key-2, g.NewText(valueType.Elem(), faultRate)))
		}
		return "{" + strings.Join(parts, ",") + "}"
	case kind == reflect.Struct:
		return g.newObject(valueType, faultRate)
	}
	for {
		text := pickElement(g, literals...)
		if json.Unmarshal([]byte(text), reflect.New(valueType).Interface()) == nil {
			return text
		}
	}
}

func (g Generator) newObject(structure reflect.Type, faultRate float64) string {
	var members []string
	isNameUsed := map[string]bool{}
	for _, field := range reflect.VisibleFields(structure) {
		name, option, _ := strings.Cut(field.Tag.Get("json"), ",")
		name = cmp.Or(name, field.Name)
		if field.Anonymous || isNameUsed[name] || g.random.IntN(5) == 0 {
			continue
		}
		isNameUsed[name] = true
		text := g.NewText(field.Type, faultRate)
		if option == "string" && !strings.HasPrefix(text, "{") && g.random.Float64() >= faultRate {
			text = fmt.Sprintf("%q", text)
		}
		const kelvinSign = "\u212a" // encoding/json matches it to the letter k.
		name = pickElement(g, name, name, name, name, strings.ToUpper(name), strings.ReplaceAll(name, "k", kelvinSign))
		members = append(members, fmt.Sprintf(`"%s": %s`, name, text))
	}
	if g.random.Float64() < faultRate {
		members = append(members, `"unknown":1`)
	}
	g.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return "{" + strings.Join(members, ",") + "}"
}

// DecodeStrictly is json.Unmarshal, but refuses unknown fields.
func DecodeStrictly(text []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}

// nullNumber matches the text of a Sample that has null for a number.
var nullNumber = regexp.MustCompile(`(?i)"(revision|small|signed|unsigned|quoted|single|double|number|duration|cents)": ?null|"quoted": ?"null"|` +
	`"(bytes|digest)": ?\[[^\]]*null|"by_name": ?\{[^}]*null`)

// NewSample returns the JSON text for seed, and what a program gets for it as a client's input.
func NewSample(seed uint64) (text string, value Sample, err error) {
	text = NewGenerator(seed).NewText(reflect.TypeFor[Sample](), 0.02)
	err = DecodeStrictly([]byte(text), &value)
	if err == nil && nullNumber.MatchString(text) {
		err = errors.New("a number is null")
	}
	return text, value, err
}
