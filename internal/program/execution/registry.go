package execution

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// EndpointKind stands for endpoints in declarations. Endpoints have no address.
const EndpointKind keyspace.Kind = 'e'

type declarationKey struct {
	kind keyspace.Kind
	name string
}

// Declaration is a name together with one type of its values.
type Declaration struct {
	key declarationKey
	// goType is nil for a counter, an endpoint or an unlocked map.
	goType reflect.Type
	// isUnlocked is set for a map that is written without locks.
	isUnlocked bool
	// validate is set for a channel or a topic.
	validate func(data []byte, arena *payload.StringArena) error
}

// Declarer is implemented by the types that embed a *Declaration.
type Declarer interface{ getDeclaration() *Declaration }

func (d *Declaration) getDeclaration() *Declaration { return d }

// registry is a set of declarations. Its slices are append-only.
type registry struct {
	mutex        sync.Mutex
	declarations map[declarationKey][]*Declaration
}

// processRegistry holds the declarations of the whole process.
var processRegistry = &registry{declarations: map[declarationKey][]*Declaration{}}

// DeclareName lists a counter or endpoint in the manifest. It panics if name is invalid.
func DeclareName(kind keyspace.Kind, name string) {
	processRegistry.addDeclaration(&Declaration{key: declarationKey{kind, name}})
}

// DeclareMap lists a map with the fields of Value in the manifest. It panics if name is invalid.
func DeclareMap[Value any](name string) *Declaration {
	return processRegistry.addDeclaration(&Declaration{key: declarationKey{keyspace.Map, name}, goType: reflect.TypeFor[Value]()})
}

// DeclareUnlockedMap lists a map whose writes replace all fields unread. It panics if name is invalid.
func DeclareUnlockedMap(name string) *Declaration {
	return processRegistry.addDeclaration(&Declaration{key: declarationKey{keyspace.Map, name}, isUnlocked: true})
}

// DeclareMessageType lists a channel or topic in the manifest. If a name is declared with several
// types, a payload must be valid as each of them. It panics if name is invalid.
func DeclareMessageType[T any](kind keyspace.Kind, name string) *Declaration {
	codec := NewCodec[T]()
	validate := func(data []byte, arena *payload.StringArena) error {
		_, err := codec.DecodeMessage(data, arena)
		return cmp.Or(codec.CheckNullNumbers(data), err)
	}
	return processRegistry.addDeclaration(&Declaration{key: declarationKey{kind, name}, goType: reflect.TypeFor[T](), validate: validate})
}

func requireName(name string) {
	if err := CheckName(name); err != nil {
		panic(fmt.Sprintf("reprise: invalid declaration: %v", err))
	}
}

// addDeclaration returns the first declaration with the key and the type of added.
func (r *registry) addDeclaration(added *Declaration) *Declaration {
	requireName(added.key.name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, existing := range r.declarations[added.key] {
		if existing.goType == added.goType {
			return existing
		}
	}
	r.declarations[added.key] = append(r.declarations[added.key], added)
	return added
}

func (r *registry) getDeclarations(kind keyspace.Kind, name string) []*Declaration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.declarations[declarationKey{kind, name}]
}

// listNames returns the sorted names of one kind.
func (r *registry) listNames(kind keyspace.Kind) (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range r.declarations {
		if key.kind == kind {
			names = append(names, key.name)
		}
	}
	slices.Sort(names)
	return names
}

func (r *registry) listMapSchemas() (schemas []*programpb.MapSchema) {
	for _, name := range r.listNames(keyspace.Map) {
		for _, declared := range r.getDeclarations(keyspace.Map, name) {
			if declared.isUnlocked {
				schemas = append(schemas, &programpb.MapSchema{Name: name, OpenPaths: []string{""}, IsUnlocked: true})
				continue
			}
			paths, openPaths := payload.ListFieldPaths(declared.goType)
			schemas = append(schemas, &programpb.MapSchema{Name: name, Paths: paths, OpenPaths: openPaths})
		}
	}
	return schemas
}
