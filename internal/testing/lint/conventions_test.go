package lint

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"testing"

	"golang.org/x/tools/go/packages"
)

// TestHeadersHaveNoSideEffects allows only a declaration as the init statement of an if or a switch. A reader who
// skips a branch also skips its header, and would miss any other statement there.
func TestHeadersHaveNoSideEffects(t *testing.T) {
	requireViolations(t, findHeaderSideEffects(t, modulePath+"/..."))
}

func TestHeaderSideEffectsAreFound(t *testing.T) {
	requireViolations(t, findHeaderSideEffects(t, "./testdata/conventions"), ":5:", ":6:", ":8:", ":10:", ":12:", ":14:")
}

// TestNoComponentEmbedsItsParent keeps a component from reaching the fields of its siblings, so that its constructor
// lists all that it depends on.
func TestNoComponentEmbedsItsParent(t *testing.T) {
	requireViolations(t, findEmbeddedParents(t, internalPrefix+"replica/..."))
}

func TestEmbeddedParentsAreFound(t *testing.T) {
	requireViolations(t, findEmbeddedParents(t, "./testdata/conventions"), "nestedChild", "pointerChild", "valueChild")
}

func findHeaderSideEffects(t *testing.T, pattern string) (violations []string) {
	config := &packages.Config{Mode: packages.LoadFiles | packages.NeedSyntax, Tests: true, Fset: token.NewFileSet()}
	for _, p := range loadPackages(t, config, pattern) {
		for _, file := range slices.DeleteFunc(p.Syntax, ast.IsGenerated) {
			for node := range ast.Preorder(file) {
				statement := getInitStatement(node)
				assignment, isAssignment := statement.(*ast.AssignStmt)
				if statement == nil || isAssignment && assignment.Tok == token.DEFINE {
					continue
				}
				violation := fmt.Sprintf("%v: move this statement out of the header", config.Fset.Position(statement.Pos()))
				// A package is loaded twice: with and without its tests.
				if !slices.Contains(violations, violation) {
					violations = append(violations, violation)
				}
			}
		}
	}
	return violations
}

// getInitStatement returns nil unless node is an if or a switch with an init statement.
func getInitStatement(node ast.Node) ast.Stmt {
	switch node := node.(type) {
	case *ast.IfStmt:
		return node.Init
	case *ast.SwitchStmt:
		return node.Init
	case *ast.TypeSwitchStmt:
		return node.Init
	}
	return nil
}

func findEmbeddedParents(t *testing.T, pattern string) (violations []string) {
	for _, p := range loadPackages(t, &packages.Config{Mode: packages.LoadSyntax}, pattern) {
		for _, name := range p.Types.Scope().Names() {
			component := p.Types.Scope().Lookup(name).Type()
			structure, isStruct := component.Underlying().(*types.Struct)
			if !isStruct {
				continue
			}
			for field := range structure.Fields() {
				pointer, isPointer := field.Type().(*types.Pointer)
				if !field.Embedded() || !isPointer {
					continue
				}
				heldTypes := map[types.Type]bool{}
				collectHeldTypes(pointer.Elem(), heldTypes)
				if heldTypes[component] {
					violations = append(violations, fmt.Sprintf("%s.%s embeds its parent %s", p.Name, name, field.Name()))
				}
			}
		}
	}
	return violations
}

// collectHeldTypes adds root to heldTypes, and each type that root reaches through fields, pointers and elements.
func collectHeldTypes(root types.Type, heldTypes map[types.Type]bool) {
	if heldTypes[root] {
		return
	}
	heldTypes[root] = true
	switch underlying := root.Underlying().(type) {
	case *types.Struct:
		for field := range underlying.Fields() {
			collectHeldTypes(field.Type(), heldTypes)
		}
	case interface{ Elem() types.Type }:
		collectHeldTypes(underlying.Elem(), heldTypes)
	}
}
