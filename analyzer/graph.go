package analyzer

import (
	"fmt"
	"go/token"
	"go/types"
)

// summary is the fact of one package. Its fields are exported because drivers encode facts with gob.
//
// A location is memory that may outlive an execution: a variable, named by its node ID, or what a
// parameter refers to, named by getParameterLocation.
type summary struct {
	// Several nodes may have one ID, also across packages. They are merged.
	Nodes []*node
	// MethodSets maps, for each named type, method names to node IDs.
	MethodSets []methodSet
	Reported   []string
}

func (*summary) AFact() {}

func (s *summary) String() string { return fmt.Sprintf("%d nodes", len(s.Nodes)) }

type methodSet struct {
	Names, IDs []string
}

type nodeKind uint8

const (
	kindFunction nodeKind = iota
	// kindProgram has a *reprise.Tx parameter, or lists the types that the SDK decodes.
	kindProgram
	kindInit
	kindMain
	// kindVariable holds the initializer of a variable, or the values that a field is given.
	kindVariable
	// kindType refers to the methods that the SDK and the standard library call through interfaces.
	kindType
)

type node struct {
	ID, Name   string
	Kind       nodeKind
	Edges      []edge
	Violations []violation
	Writes     []write
}

type edge struct {
	// Target is a node ID, or a method name if Interface is set.
	Target string
	// Interface lists the method names that an implementation must have.
	Interface []string
	// IsCall is false for a reference to a value.
	IsCall   bool
	Position token.Position
}

// violation is a Finding without its path.
type violation struct {
	Position     token.Position
	Message      string
	Fix          []Edit
	IsSuggestion bool
}

// write is a change to a location.
type write struct {
	Location string
	// Name is the variable's name. It is empty if Location belongs to a parameter.
	Name string
	// IfWritten, if set, is a parameter location that the callee must change for this to be a write.
	IfWritten string
	// Owner, if set, is the function of a captured variable. The variable is private to an execution if
	// a program reaches that function.
	Owner    string
	Position token.Position
}

// receiverIndex is the parameter index of a method's receiver.
const receiverIndex = -1

func getParameterLocation(functionID string, index int) string {
	return fmt.Sprint(functionID, "#", index)
}

func isPackageLevel(object types.Object) bool {
	return object.Pkg() != nil && object.Parent() == object.Pkg().Scope()
}

// findNamed returns the named type that t is or points to, or nil.
func findNamed(t types.Type) *types.Named {
	if pointer, isPointer := types.Unalias(t).(*types.Pointer); isPointer {
		t = pointer.Elem()
	}
	named, _ := types.Unalias(t).(*types.Named)
	return named
}

// getLocalName returns Name or Type.Name, without type arguments.
func getLocalName(object types.Object) string {
	if function, isFunction := object.(*types.Func); isFunction && function.Signature().Recv() != nil {
		if named := findNamed(function.Signature().Recv().Type()); named != nil {
			return named.Obj().Name() + "." + object.Name()
		}
	}
	return object.Name()
}

// getID returns the node ID of a method or a package-level object.
func getID(object types.Object) string { return object.Pkg().Path() + "." + getLocalName(object) }

func getDisplayName(object types.Object) string {
	return object.Pkg().Name() + "." + getLocalName(object)
}
