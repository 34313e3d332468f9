package lint

import (
	"fmt"
	"go/ast"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// exemptions maps a PACKAGE or a PACKAGE/FILE to the reason why it is not checked.
var exemptions = map[string]string{
	"platform/compute":     "its tasks do no I/O and write disjoint memory",
	"topology":             "a replica uses only the type Settings",
	"disk/os.go":           "it implements disk.OS",
	"disk/remove_linux.go": "it implements disk.OS",
	"disk/remove_other.go": "it implements disk.OS",
	"disk/sync_linux.go":   "it implements disk.OS",
	"signing/batch.go":     "only the fetch client verifies signatures",
}

// unorderedLoops maps each PACKAGE.FUNCTION that iterates over a map to the reason why the order has no effect.
var unorderedLoops = map[string]string{
	"executables.RecheckFiles":   "it sets the same fields in every value",
	"read.readPage":              "it copies into a map",
	"replica.GetCounts":          "it copies into a map",
	"transfer.isDownloadingTo":   "it tests whether any value matches",
	"validation.checkAttributes": "the order selects one of several errors, before anything is logged",
}

// forbiddenFunctions maps a package to those of its functions that a replica must get from package platform. nil
// stands for all of them.
var forbiddenFunctions = map[string][]string{
	"time":        {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"context":     {"WithTimeout", "WithTimeoutCause", "WithDeadline", "WithDeadlineCause", "AfterFunc"},
	"crypto/rand": nil, "math/rand": nil, "math/rand/v2": nil,
	"net": nil, "net/http": nil, "os": nil, "os/exec": nil,
}

// TestReplicaIsDeterministic checks replica, replicaapi and all that they import from this module. The simulator can
// reproduce a run only if time, concurrency, randomness and I/O come from package platform.
func TestReplicaIsDeterministic(t *testing.T) {
	config := &packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps}
	roots := loadPackages(t, config, internalPrefix+"replica", internalPrefix+"node/replicaapi")
	var paths []string
	packages.Visit(roots, func(p *packages.Package) bool {
		name, isInternal := strings.CutPrefix(p.PkgPath, internalPrefix)
		if !isInternal || exemptions[name] != "" {
			return false
		}
		paths = append(paths, p.PkgPath)
		return true
	}, nil)
	if !slices.Contains(paths, internalPrefix+"replica/engine") {
		t.Fatalf("the checked packages are %q, expected engine among them", paths)
	}
	requireViolations(t, findNondeterminism(t, paths...))
}

func TestNondeterminismIsFound(t *testing.T) {
	requireViolations(t, findNondeterminism(t, "./testdata/nondeterministic"), "time.Now", "starts a goroutine",
		"WaitGroup).Go", "rand/v2.IntN", "os.Getpid", "disk.OS", "iterates over a map", "maps.Keys")
}

func findNondeterminism(t *testing.T, patterns ...string) (violations []string) {
	for _, p := range loadPackages(t, &packages.Config{Mode: packages.LoadSyntax}, patterns...) {
		for _, file := range p.Syntax {
			if ast.IsGenerated(file) || exemptions[p.Name+"/"+filepath.Base(p.Fset.File(file.Pos()).Name())] != "" {
				continue
			}
			ast.PreorderStack(file, nil, func(node ast.Node, ancestors []ast.Node) bool {
				position, function := p.Fset.Position(node.Pos()), p.Name
				if len(ancestors) > 1 {
					if declaration, isFunction := ancestors[1].(*ast.FuncDecl); isFunction {
						function += "." + declaration.Name.Name
					}
				}
				cause := describeForbiddenUse(p.TypesInfo, node)
				if cause == "" && unorderedLoops[function] == "" {
					cause = describeMapIteration(p.TypesInfo, node, ancestors)
				}
				if cause != "" {
					violations = append(violations, fmt.Sprintf("%s:%d: %s %s", filepath.Base(position.Filename), position.Line, function, cause))
				}
				return true
			})
		}
	}
	return violations
}

// describeForbiddenUse returns "" unless node starts a goroutine, or names disk.OS or one of forbiddenFunctions.
func describeForbiddenUse(info *types.Info, node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "starts a goroutine"
	case *ast.Ident:
		if name, isType := info.Uses[node].(*types.TypeName); isType && name.Type().String() == internalPrefix+"platform/disk.OS" {
			return "uses disk.OS"
		}
		function, isFunction := info.Uses[node].(*types.Func)
		if !isFunction || function.Pkg() == nil {
			return ""
		}
		names, isListed := forbiddenFunctions[function.Pkg().Path()]
		isForbidden := isListed && function.Signature().Recv() == nil && (names == nil || slices.Contains(names, function.Name()))
		if isForbidden || function.Name() == "Go" && strings.Contains(function.Pkg().Path(), "sync") {
			return "uses " + function.FullName()
		}
	}
	return ""
}

// describeMapIteration returns "" unless node visits a map in an order that is not sorted at once.
func describeMapIteration(info *types.Info, node ast.Node, ancestors []ast.Node) string {
	if loop, isLoop := node.(*ast.RangeStmt); isLoop {
		if _, isMap := info.TypeOf(loop.X).Underlying().(*types.Map); isMap {
			return "iterates over a map"
		}
	}
	callee := getCalleeName(info, node)
	if slices.Contains([]string{"maps.Keys", "maps.Values", "maps.All"}, callee) && !strings.HasPrefix(getCalleeName(info, ancestors[len(ancestors)-1]), "slices.Sorted") {
		return "does not sort " + callee
	}
	return ""
}

// getCalleeName returns "" unless node calls a declared function.
func getCalleeName(info *types.Info, node ast.Node) string {
	if call, isCall := node.(*ast.CallExpr); isCall {
		if function := typeutil.StaticCallee(info, call); function != nil {
			return function.FullName()
		}
	}
	return ""
}
