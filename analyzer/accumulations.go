package analyzer

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// This file finds the accumulations of a map loop that a function, a local pointer or a part of the key hides. An
// accumulation is a float's or a string's compound assignment. Each rule gives up where a condition or a reset could
// make the order irrelevant. Appends are not reported, because any other function may sort the result.

func getAccumulationLocation(parameterLocation string) string {
	return parameterLocation + " accumulated"
}

// isOrderedArithmetic reports whether assignment updates a float or a string from its previous value.
func (w *walker) isOrderedArithmetic(assignment *ast.AssignStmt) bool {
	target := assignment.Lhs[0]
	binary, isBinary := assignment.Rhs[0].(*ast.BinaryExpr)
	if assignment.Tok == token.DEFINE ||
		assignment.Tok == token.ASSIGN && !(isBinary && types.ExprString(binary.X) == types.ExprString(target)) {
		return false
	}
	basic, isBasic := w.info.TypeOf(target).Underlying().(*types.Basic)
	return isBasic && basic.Info()&(types.IsFloat|types.IsString) != 0
}

// getAccumulatedOperand returns y for an assignment of the form "x += y" or "x = x + y".
func getAccumulatedOperand(assignment *ast.AssignStmt) ast.Expr {
	if assignment.Tok == token.ASSIGN {
		return assignment.Rhs[0].(*ast.BinaryExpr).Y
	}
	return assignment.Rhs[0]
}

func containsSyntax(root ast.Node, matches func(ast.Node) bool) bool {
	return slices.ContainsFunc(slices.Collect(ast.Preorder(root)), matches)
}

// isReset reports whether scope overwrites target, or a value that contains it, other than by an accumulation.
func (w *walker) isReset(scope ast.Node, target ast.Expr) bool {
	text := strings.TrimLeft(types.ExprString(target), "&*") + "."
	return containsSyntax(scope, func(syntax ast.Node) bool {
		assignment, isAssignment := syntax.(*ast.AssignStmt)
		return isAssignment && assignment.Tok == token.ASSIGN && !w.isOrderedArithmetic(assignment) &&
			slices.ContainsFunc(assignment.Lhs, func(other ast.Expr) bool {
				return strings.HasPrefix(text, strings.TrimLeft(types.ExprString(other), "*")+".")
			})
	})
}

// addAccumulation completes details with the location of the parameter that target is a fixed part of, if any.
func (w *walker) addAccumulation(target ast.Expr, isReferent bool, details write) {
	root, _ := w.findRoot(target)
	location, found := w.findLocation(target, isReferent)
	isConditional := slices.ContainsFunc(w.ancestors, func(ancestor ast.Node) bool {
		return isSyntax[*ast.IfStmt](ancestor) || isSyntax[*ast.CaseClause](ancestor)
	})
	precedesTarget := func(syntax ast.Node) bool { return isSyntax[*ast.ReturnStmt](syntax) && syntax.End() < target.Pos() }
	if found && w.syntax != nil && location.Name == "" && (root.Kind() == types.ParamVar || root.Kind() == types.RecvVar) && !isConditional &&
		!containsSyntax(target, isSyntax[*ast.IndexExpr]) && !containsSyntax(w.syntax, precedesTarget) && !w.isReset(w.syntax, target) {
		details.Location = getAccumulationLocation(location.Location)
		w.node.Writes = append(w.node.Writes, details)
	}
}

// hasKeyCondition reports whether a condition in the loop may select single entries.
func (m *mapLoop) hasKeyCondition() bool {
	return containsSyntax(m.loop, func(syntax ast.Node) bool {
		return slices.ContainsFunc(listConditions(syntax), m.dependsOnKey)
	})
}

// isSharedAccumulator reports whether every iteration has the same operand, whose variable occurs only in the syntax
// that isUse matches. Any other use may reset it.
func (m *mapLoop) isSharedAccumulator(operand ast.Expr, isUse func(ast.Node) bool) bool {
	root, _ := m.findRoot(operand)
	hasOtherUse := false
	ast.Inspect(m.loop, func(syntax ast.Node) bool {
		identifier, isIdentifier := syntax.(*ast.Ident)
		hasOtherUse = hasOtherUse || isIdentifier && m.info.Uses[identifier] == root
		return syntax != nil && !isUse(syntax)
	})
	return root != nil && !m.isVarying(operand) && !hasOtherUse && !m.hasKeyCondition()
}

// checkIndirectAccumulations reports the operands of call in which function accumulates.
func (m *mapLoop) checkIndirectAccumulations(call *ast.CallExpr, function *types.Func) {
	m.visitOperands(call, function, func(operand ast.Expr, location string) {
		if slices.ContainsFunc(call.Args, func(argument ast.Expr) bool { return m.isVarying(argument) }) &&
			m.isSharedAccumulator(operand, func(syntax ast.Node) bool { return m.findCalleeID(syntax) == getID(function) }) {
			conditional := m.newViolation(call, "calls "+getDisplayName(function)+", which accumulates in "+types.ExprString(operand))
			conditional.IfAppended = getAccumulationLocation(location)
			m.node.Violations = append(m.node.Violations, conditional)
		}
	})
}

// checkHiddenAccumulation checks an assignment whose target appears to belong to one iteration.
func (m *mapLoop) checkHiddenAccumulation(assignment *ast.AssignStmt) {
	target := assignment.Lhs[0]
	if m.isOrderedArithmetic(assignment) && !m.isReset(m.loop, target) && m.isVarying(getAccumulatedOperand(assignment)) &&
		(m.pointsToSharedValue(target) || m.isIndexedByPartOfKey(target)) {
		m.addOrderViolation(assignment, "accumulates in "+types.ExprString(target)+", which several entries can share")
	}
}

// pointsToSharedValue reports whether target is a fixed part of a variable that is declared as "pointer := &shared".
func (m *mapLoop) pointsToSharedValue(target ast.Expr) bool {
	root, _ := m.findRoot(target)
	return root != nil && !containsSyntax(target, isSyntax[*ast.IndexExpr]) && containsSyntax(m.loop, func(syntax ast.Node) bool {
		declaration, isAssignment := syntax.(*ast.AssignStmt)
		if !isAssignment || declaration.Pos() != root.Pos() {
			return false
		}
		address, isUnary := declaration.Rhs[0].(*ast.UnaryExpr)
		// The two assignments are the declaration and the accumulation.
		return isUnary && address.Op == token.AND && m.countAssignments(target) == 2 &&
			m.isSharedAccumulator(address.X, func(use ast.Node) bool { return use == syntax })
	})
}

// isIndexedByPartOfKey reports whether target uses only a prefix, a byte, the length, a quotient, a remainder or some
// of the fields of the key.
func (m *mapLoop) isIndexedByPartOfKey(target ast.Expr) bool {
	isPartial, fieldNames := m.key != nil && m.mentionsKey(target), map[string]bool{}
	ast.PreorderStack(target, nil, func(syntax ast.Node, ancestors []ast.Node) bool {
		identifier, isIdentifier := syntax.(*ast.Ident)
		if !isPartial || !isIdentifier || !m.isVarying(identifier) {
			return true
		}
		if m.info.Uses[identifier] != m.key || len(ancestors) == 0 {
			isPartial = false
			return true
		}
		switch parent := ancestors[len(ancestors)-1].(type) {
		case *ast.SliceExpr:
			isPartial = parent.X == syntax && parent.Low == nil && m.info.Types[parent.High].Value != nil
		case *ast.IndexExpr:
			_, isString := m.key.Type().Underlying().(*types.Basic)
			isPartial = parent.X == syntax && isString
		case *ast.BinaryExpr:
			fieldNames[parent.Op.String()] = true
			isPartial = parent.X == syntax && (parent.Op == token.QUO || parent.Op == token.REM) && len(fieldNames) == 1
		case *ast.SelectorExpr:
			structure, isStruct := m.key.Type().Underlying().(*types.Struct)
			fieldNames[parent.Sel.Name] = true
			isPartial = isStruct && m.info.Selections[parent].Kind() == types.FieldVal && len(fieldNames) < structure.NumFields()
		default:
			isPartial = m.findCalleeID(parent) == "len"
		}
		return true
	})
	root, _ := m.findRoot(target)
	return isPartial && root != nil && !m.isInner(root) && !m.hasKeyCondition()
}
