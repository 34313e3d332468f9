package execution

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// EndpointKind stands for endpoints in declarations. Endpoints have no address.
const EndpointKind keyspace.Kind = 'e'

type declarationKey struct {
	kind keyspace.Kind
	name string
}

// messageType is one payload type with which a channel or topic was declared.
type messageType struct {
	goType   reflect.Type
	validate func(data []byte, arena *payload.StringArena) error
}

// registry holds the declarations of the whole process. The slices are append-only.
var registry = struct {
	sync.Mutex
	declarations map[declarationKey][]messageType
}{declarations: map[declarationKey][]messageType{}}

// DeclareName lists a counter, map or endpoint in the manifest. It panics if name is invalid.
func DeclareName(kind keyspace.Kind, name string) {
	requireName(name)
	registry.Lock()
	defer registry.Unlock()
	key := declarationKey{kind, name}
	if _, found := registry.declarations[key]; !found {
		registry.declarations[key] = nil
	}
}

// DeclareMessageType lists a channel or topic in the manifest. If a name is declared with several
// types, a payload must be valid as each of them. It panics if name is invalid.
func DeclareMessageType[T any](kind keyspace.Kind, name string) {
	requireName(name)
	registry.Lock()
	defer registry.Unlock()
	key, goType := declarationKey{kind, name}, reflect.TypeFor[T]()
	declared := registry.declarations[key]
	if slices.ContainsFunc(declared, func(other messageType) bool { return other.goType == goType }) {
		return
	}
	codec := NewCodec[T]()
	validate := func(data []byte, arena *payload.StringArena) error {
		_, err := codec.DecodeMessage(data, arena)
		return err
	}
	registry.declarations[key] = append(declared, messageType{goType, validate})
}

func requireName(name string) {
	if err := CheckName(name); err != nil {
		panic(fmt.Sprintf("reprise: invalid declaration: %v", err))
	}
}

func getMessageTypes(kind keyspace.Kind, name string) []messageType {
	registry.Lock()
	defer registry.Unlock()
	return registry.declarations[declarationKey{kind, name}]
}

// listDeclaredNames returns the sorted names of one kind.
func listDeclaredNames(kind keyspace.Kind) []string {
	registry.Lock()
	defer registry.Unlock()
	var names []string
	for key := range registry.declarations {
		if key.kind == kind {
			names = append(names, key.name)
		}
	}
	slices.Sort(names)
	return names
}
