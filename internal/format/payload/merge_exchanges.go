package payload

import (
	"bytes"
	"reflect"
)

// An object outside a slice keeps its unknown fields when its known part changes. That is wrong if the program has
// copied another object over it. The update alone cannot distinguish a copy from a coincidence, so both are refused.

// storedObject is an object of the stored value, with its known part.
type storedObject struct {
	location
	stored, known item
}

// changedObject is an object whose known part the update changes.
type changedObject struct {
	storedObject
	updated, merged item
}

func (s *moveSet) addChanged(object changedObject) {
	if !bytes.Equal(object.known.encoded, object.updated.encoded) {
		s.changed = append(s.changed, object)
	}
}

// sourceIndex holds the objects that a program may have copied, without duplicates.
type sourceIndex struct {
	byKnownPart map[string][]storedObject
	isIndexed   map[objectKey]bool
}

type objectKey struct {
	valueType reflect.Type
	encoded   string
}

func newSourceIndex() sourceIndex {
	return sourceIndex{map[string][]storedObject{}, map[objectKey]bool{}}
}

func (i sourceIndex) addSource(object storedObject) {
	if key := (objectKey{object.valueType, string(object.stored.encoded)}); !i.isIndexed[key] {
		i.isIndexed[key] = true
		i.byKnownPart[string(object.known.encoded)] = append(i.byKnownPart[string(object.known.encoded)], object)
	}
}

// visitStoredObjects calls visit for each object in stored that has a known part.
func (m *merger) visitStoredObjects(at location, stored, known item, visit func(storedObject)) {
	switch {
	case stored.major != known.major:
	case stored.major == majorArray:
		for index := range min(len(stored.children), len(known.children)) {
			m.visitStoredObjects(at.locateElement(), stored.children[index], known.children[index], visit)
		}
	case stored.major == majorMap:
		visit(storedObject{at, stored, known})
		storedValues := matchMembers(known, stored)
		for name, value := range known.visitMembers {
			m.visitStoredObjects(m.locateMember(at, name), storedValues[name], value, visit)
		}
	}
}

// checkCopies refuses an object that has got the known part of another object in root, and would get other unknown
// fields than that has.
func (m *merger) checkCopies(root storedObject) error {
	allSources, changedSources := newSourceIndex(), newSourceIndex()
	m.visitStoredObjects(root.location, root.stored, root.known, allSources.addSource)
	for _, object := range m.moves.changed {
		changedSources.addSource(object.storedObject)
	}
	for _, object := range m.moves.changed {
		sources := allSources.byKnownPart[string(object.updated.encoded)]
		// The zero value is no evidence of a copy.
		if len(sources) == 0 || bytes.Equal(object.updated.encoded, m.reencodeMember(location{valueType: object.getTargetType()}, nil).encoded) {
			continue
		}
		hasUnknownFields := m.findUnknownField(object.location, object.stored, object.known)
		if !hasUnknownFields {
			// The copy gets no wrong field, and an unchanged source keeps its own.
			sources = changedSources.byKnownPart[string(object.updated.encoded)]
		}
		for _, source := range sources {
			if !mayHaveSameType(object.location, source.location) ||
				!hasUnknownFields && !m.findUnknownField(source.location, source.stored, source.known) {
				continue
			}
			moved, err := m.mergeItems(object.location, source.stored, source.known, source.known)
			if err != nil || !bytes.Equal(moved.encoded, object.merged.encoded) {
				return prependPath(errAmbiguousElement, Abbreviate(object.path))
			}
		}
	}
	return nil
}
