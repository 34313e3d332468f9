package payload

import "bytes"

// An object outside a slice keeps its unknown fields when its known part changes. That is wrong if the program has
// exchanged it with another, or has moved another over it and cleared that one. The update alone cannot prove either,
// so it is refused. Objects whose strings are unchanged are exempt: a transfer between two amounts can exchange them.

// changedObject is an object in which the update changes a string.
type changedObject struct {
	location
	stored, known, updated, merged item
}

func appendStrings(buffer []byte, value item) []byte {
	if value.major == majorText {
		return append(buffer, value.encoded...)
	}
	for index, child := range value.children {
		if value.major != majorMap || index%2 == 1 {
			buffer = appendStrings(buffer, child)
		}
	}
	return buffer
}

func (s *moveSet) addChanged(object changedObject) {
	if !bytes.Equal(appendStrings(nil, object.known), appendStrings(nil, object.updated)) {
		s.changed = append(s.changed, object)
	}
}

// checkExchanges refuses an object that has got the known part of another, and would get other unknown fields than
// that had.
func (m *merger) checkExchanges() error {
	sources := map[string]*changedObject{}
	for index, object := range m.moves.changed {
		sources[string(object.known.encoded)] = &m.moves.changed[index]
	}
	findSource := func(object *changedObject) *changedObject {
		if source := sources[string(object.updated.encoded)]; source != nil && mayHaveSameType(object.location, source.location) {
			return source
		}
		return nil
	}
	// A chain of sources that ends with a new value is an ordinary update, such as states that all advance.
	endsWithNewValue := map[*changedObject]bool{}
	var followChain func(*changedObject) bool
	followChain = func(object *changedObject) bool {
		if _, isVisited := endsWithNewValue[object]; !isVisited {
			endsWithNewValue[object] = false
			if source := findSource(object); source != nil {
				endsWithNewValue[object] = followChain(source)
			} else {
				endsWithNewValue[object] = !bytes.Equal(object.updated.encoded, m.reencodeMember(object.location, nil).encoded)
			}
		}
		return endsWithNewValue[object]
	}
	for _, object := range m.moves.changed {
		source := findSource(&object)
		if source == nil || followChain(source) {
			continue
		}
		moved, err := m.mergeItems(object.location, source.stored, source.known, source.known)
		if err != nil || !bytes.Equal(moved.encoded, object.merged.encoded) &&
			(m.findUnknownField(source.location, source.stored, source.known) ||
				m.findUnknownField(object.location, object.stored, object.known)) {
			return prependPath(errAmbiguousElement, Abbreviate(object.path))
		}
	}
	return nil
}
