package analyzer

import (
	"go/ast"
	"go/types"
	"slices"
	"strings"
)

// A loop over a map may return or assign a value that is equal in all iterations. With two such values, the first or
// the last matching entry decides between them.

// formatInvariant returns a text that is equal for equal constants.
func (m *mapLoop) formatInvariant(expression ast.Expr) string {
	if value := m.info.Types[expression].Value; value != nil {
		return value.ExactString()
	}
	return types.ExprString(expression)
}

func (m *mapLoop) checkInvariantReturn(statement *ast.ReturnStmt) {
	var texts []string
	for _, result := range statement.Results {
		if m.isVarying(result) || m.referencesObject(result, func(object types.Object) bool { return slices.Contains(m.effectErrors, object) }) {
			return
		}
		texts = append(texts, m.formatInvariant(result))
	}
	if len(texts) > 0 && m.hasOtherInvariant("return", strings.Join(texts, ", ")) {
		m.addOrderViolation(statement, "returns another result than an earlier line")
	}
}

// checkInvariantAssignment accepts a target that the loop also reads, as to keep the highest of several states.
func (m *mapLoop) checkInvariantAssignment(assignment *ast.AssignStmt, target, value ast.Expr) {
	text := types.ExprString(target)
	if m.isVarying(target) || text == "_" || !m.hasOtherInvariant(text, m.formatInvariant(value)) {
		return
	}
	var targets []ast.Expr
	for _, body := range m.bodies {
		for syntax := range ast.Preorder(body) {
			switch syntax := syntax.(type) {
			case *ast.AssignStmt:
				targets = append(targets, syntax.Lhs...)
			case ast.Expr:
				if types.ExprString(syntax) == text && !slices.Contains(targets, syntax) {
					return
				}
			}
		}
	}
	m.addOrderViolation(assignment, "overwrites "+text)
}

// hasOtherInvariant records the first value of destination, and reports whether value differs from it.
func (m *mapLoop) hasOtherInvariant(destination, value string) bool {
	if first, exists := m.invariants[destination]; exists {
		return first != value
	}
	if m.invariants == nil {
		m.invariants = map[string]string{}
	}
	m.invariants[destination] = value
	return false
}
