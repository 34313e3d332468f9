package payload

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Recorded is a value in a transaction's input or record. A migration compares how two deployments read it.
type Recorded struct {
	Data []byte
	// IsReply means that Data is JSON text instead of a payload.
	IsReply bool
}

// GetDigest returns a hash that identifies the value, also after its reduction for a worker of protocol 1.
func (r Recorded) GetDigest() uint64 {
	if r.IsReply {
		return xxh3.HashSeed(r.Data, 1)
	}
	return xxh3.Hash(Split(r.Data).CBOR)
}

func (r Recorded) parseValue() (item, error) {
	if r.IsReply {
		return parseJSON(r.Data)
	}
	return Split(r.Data).parseValue()
}

// CompareReadings takes two results of MarshalGoFields for values that were decoded from r. It returns an error for
// the first field, element or entry of source that target does not have with the same value. With allowsAdditions,
// target may have a value where source has none.
//
// A struct field corresponds to the one with its Go name, or else to a new one with its JSON name. It needs no
// counterpart if it is zero and r has no member of that name.
func (r Recorded) CompareReadings(source, target []byte, allowsAdditions bool) error {
	if bytes.Equal(source, target) {
		return nil
	}
	sourceRoot, sourceErr := Split(source).parseValue()
	targetRoot, targetErr := Split(target).parseValue()
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	comparison := readingComparison{allowsAdditions: allowsAdditions}
	if root, err := r.parseValue(); err == nil {
		comparison.isRecorded = map[string]bool{}
		comparison.addRecordedNames(root)
	}
	return comparison.compareValues(sourceRoot, targetRoot)
}

type readingComparison struct {
	allowsAdditions bool
	// isRecorded has the folded names of the recorded members at any depth. It is nil if they are unknown.
	isRecorded map[string]bool
}

func (c readingComparison) addRecordedNames(value item) {
	for index, child := range value.children {
		if value.major == majorMap && index%2 == 0 {
			c.isRecorded[foldName(formatKey(child))] = true
		}
		c.addRecordedNames(child)
	}
}

func (c readingComparison) compareValues(source, target item) error {
	switch {
	case bytes.Equal(source.encoded, target.encoded), c.allowsAdditions && source.isNull():
		return nil
	case source.major == majorMap && target.major == majorMap:
		return c.compareObjects(parseDescribedObject(source), parseDescribedObject(target))
	case source.major != majorArray || target.major != majorArray:
		return fmt.Errorf("it was %s, and would be %s", describeItem(source), describeItem(target))
	case len(source.children) != len(target.children):
		return fmt.Errorf("it had %d elements, and would have %d", len(source.children), len(target.children))
	}
	for index, element := range source.children {
		if err := c.compareValues(element, target.children[index]); err != nil {
			return WithIndex(err, index)
		}
	}
	return nil
}

func (c readingComparison) compareObjects(source, target describedObject) error {
	counterparts := findCounterparts(source.namedMembers, target.namedMembers)
	for _, name := range source.names {
		value, jsonName := source.values[name], source.jsonNames[name]
		counterpart, exists := counterparts[name]
		var err error
		switch {
		case exists:
			err = c.compareValues(value, counterpart)
		case jsonName == "" && !source.isMap && !target.isMap:
			err = errors.New("it would not exist under that name; rename or remove it after a migration to a rebuild")
		case jsonName == "" || !isZeroDescription(value) || c.isRecorded == nil || c.isRecorded[jsonName]:
			err = errors.New("it was read, and would not exist")
		}
		if err != nil {
			return WithField(err, name)
		}
	}
	if target.isMap && len(target.names) > len(source.names) && !c.allowsAdditions {
		return fmt.Errorf("it had %d entries, and would have %d", len(source.names), len(target.names))
	}
	return nil
}

// describedObject is a struct or a map in a result of MarshalGoFields. The SDKs of worker protocol 2 set neither isMap
// nor jsonNames.
type describedObject struct {
	isMap bool
	namedMembers[item]
}

type namedMembers[T any] struct {
	// names has the Go names or keys, which index values and jsonNames.
	names     []string
	values    map[string]T
	jsonNames map[string]string
}

// findCounterparts returns the values of target by the names of the corresponding members of source.
func findCounterparts[T any](source, target namedMembers[T]) map[string]T {
	newFields, counterparts := map[string]T{}, map[string]T{}
	for _, name := range target.names {
		if _, exists := source.values[name]; !exists && target.jsonNames[name] != "" {
			newFields[target.jsonNames[name]] = target.values[name]
		}
	}
	for _, name := range source.names {
		if value, exists := target.values[name]; exists {
			counterparts[name] = value
		} else if value, exists := newFields[source.jsonNames[name]]; exists {
			counterparts[name] = value
		}
	}
	return counterparts
}

func parseDescribedObject(object item) describedObject {
	described := describedObject{namedMembers: namedMembers[item]{values: map[string]item{}, jsonNames: map[string]string{}}}
	for name, value := range object.visitMembers {
		switch goName, isAnnotation := strings.CutPrefix(name, annotationPrefix); {
		case !isAnnotation:
			described.values[name] = value
		case goName == "":
			described.isMap = true
		default:
			described.jsonNames[goName] = foldName(string(value.content))
		}
	}
	described.names = slices.Sorted(maps.Keys(described.values))
	return described
}

func isZeroDescription(value item) bool {
	if value.major != majorMap {
		return value.isNull()
	}
	object := parseDescribedObject(value)
	return !object.isMap &&
		!slices.ContainsFunc(object.names, func(name string) bool { return !isZeroDescription(object.values[name]) })
}
