package payload

import (
	"bytes"
	"reflect"
	"slices"
)

// removedObject is an object that the update no longer has at its stored location.
type removedObject struct {
	location
	stored, known item
	// parent is the removed object that contains this one, if any.
	parent                    *removedObject
	hasUnknownFields, isMoved bool
	// isMember is set for a pointer or a map entry inside a removed struct. Only an equal object is taken for it.
	isMember bool
}

func (o *removedObject) hasTarget() bool { return o != nil && (o.isMoved || o.parent.hasTarget()) }

func haveUnknownFields(objects []*removedObject) bool {
	return slices.ContainsFunc(objects, func(object *removedObject) bool { return object.hasUnknownFields })
}

// moveSet matches the objects that an update removes with those that it adds anywhere else in the value.
type moveSet struct {
	removed []*removedObject
	changed []changedObject
	// isMatching is set in the second pass, in which removed is complete.
	isMatching  bool
	byKnownPart map[string][]*removedObject
	// candidates caches listCandidates.
	candidates map[objectKey]*candidateList
	// unmatched has the locations, without their paths, of the added objects that equal no removed one.
	unmatched []location
}

func (s *moveSet) beginMatching() {
	s.isMatching, s.byKnownPart, s.candidates = true, map[string][]*removedObject{}, map[objectKey]*candidateList{}
	for _, object := range s.removed {
		key := string(object.known.encoded)
		s.byKnownPart[key] = append(s.byKnownPart[key], object)
	}
}

func mayHaveSameType(a, b location) bool {
	typeA, typeB := a.getTargetType(), b.getTargetType()
	return typeA == nil || typeB == nil || typeA == typeB || typeA.ConvertibleTo(typeB)
}

// candidateList has removed objects with one known part.
type candidateList struct {
	objects                                                  []*removedObject
	hasUnknownFields, hasNonElement, hasDifferentStoredParts bool
	// All objects before nextIndex have moved.
	nextIndex int
}

// listCandidates returns the removed objects that the update may have moved to at, where it has object.
func (s *moveSet) listCandidates(at location, object item) *candidateList {
	equalObjects := s.byKnownPart[string(object.encoded)]
	if len(equalObjects) == 0 {
		return &candidateList{}
	}
	key := objectKey{at.valueType, string(object.encoded)}
	if s.candidates[key] == nil {
		list := &candidateList{}
		for _, removed := range equalObjects {
			if mayHaveSameType(at, removed.location) {
				list.objects = append(list.objects, removed)
				list.hasNonElement = list.hasNonElement || !removed.isElement
				list.hasDifferentStoredParts = list.hasDifferentStoredParts || !bytes.Equal(removed.stored.encoded, list.objects[0].stored.encoded)
			}
		}
		list.hasUnknownFields, s.candidates[key] = haveUnknownFields(list.objects), list
	}
	return s.candidates[key]
}

// checkUnmatched refuses a removed object that may have been changed instead, which cannot be told from a replacement.
// Keys and field names identify the objects that are not elements.
func (s *moveSet) checkUnmatched() error {
	for _, removed := range s.removed {
		isLost := removed.hasUnknownFields && !removed.isMember && !removed.hasTarget()
		if isLost && slices.ContainsFunc(s.unmatched, func(added location) bool {
			return (added.isElement || removed.isElement) && mayHaveSameType(added, removed.location)
		}) {
			return prependPath(errAmbiguousElement, Abbreviate(removed.path))
		}
	}
	return nil
}

// addRemoved records stored, which the update lacks, and the elements and map entries in it.
func (m *merger) addRemoved(at location, stored, known item, parent *removedObject) {
	if m.moves.isMatching || stored.major != known.major || known.major != majorMap && known.major != majorArray {
		return
	}
	if stored.major == majorArray {
		for index := range min(len(stored.children), len(known.children)) {
			m.addRemoved(at.locateElement(), stored.children[index], known.children[index], parent)
		}
		return
	}
	isMember := parent != nil && !at.isElement && !hasKind(parent.getTargetType(), reflect.Map)
	if !isMember || at.isEntry || hasKind(at.valueType, reflect.Pointer) {
		parent = &removedObject{location: at, stored: stored, known: known, parent: parent, isMember: isMember}
		parent.hasUnknownFields = m.findUnknownField(at, stored, known)
		m.moves.removed = append(m.moves.removed, parent)
	}
	storedValues := matchMembers(known, stored)
	for name, value := range known.visitMembers {
		m.addRemoved(m.locateMember(at, name), storedValues[name], value, parent)
	}
}

// mergeAdded returns added, which the stored value lacks at this location, with the unknown fields of the removed
// objects that have moved into it.
func (m *merger) mergeAdded(at location, added item) (item, error) {
	if !m.moves.isMatching || added.major != majorMap && added.major != majorArray {
		return added, nil
	}
	candidates := m.moves.listCandidates(at, added)
	// An equal object under another key may have been renamed, or may be unrelated.
	if candidates.hasUnknownFields && (!at.isElement && candidates.hasNonElement || candidates.hasDifferentStoredParts) {
		return item{}, errAmbiguousElement
	}
	for ; candidates.nextIndex < len(candidates.objects); candidates.nextIndex++ {
		if removed := candidates.objects[candidates.nextIndex]; !removed.isMoved {
			removed.isMoved = true
			return m.mergeItems(at, removed.stored, added, added)
		}
	}
	children := slices.Clone(added.children)
	var err error
	if added.major == majorArray {
		for index := range children {
			children[index], err = m.mergeAdded(at.locateElement(), children[index])
			if err != nil {
				return item{}, WithIndex(err, index)
			}
		}
		return newContainer(majorArray, len(children), children), nil
	}
	unmatched := location{valueType: at.valueType, isElement: at.isElement}
	if !slices.Contains(m.moves.unmatched, unmatched) {
		m.moves.unmatched = append(m.moves.unmatched, unmatched)
	}
	for member := range slices.Chunk(children, 2) {
		name := formatKey(member[0])
		member[1], err = m.mergeAdded(m.locateMember(at, name), member[1])
		if err != nil {
			return item{}, WithField(err, name)
		}
	}
	return newContainer(majorMap, len(children)/2, children), nil
}
