package analyzer

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// A loop over a map may return or assign a value that is equal in all iterations. With two such values, the first or
// the last matching entry decides between them.

// invariantUse is a statement that returns or assigns such a value.
type invariantUse struct {
	destination, value string
	// isFinal is set if the loop ends after an assignment, which then prevails over all without mayBeFinal.
	isFinal, mayBeFinal bool
	// branches is the result of findInvariantBranches.
	branches map[ast.Node]ast.Node
}

// formatInvariant returns a text that is equal for equal constants.
func (m *mapLoop) formatInvariant(expression ast.Expr) string {
	if value := m.info.Types[expression].Value; value != nil {
		return value.ExactString()
	}
	return types.ExprString(expression)
}

func (m *mapLoop) checkInvariantReturn(statement *ast.ReturnStmt, ancestors []ast.Node) {
	var texts []string
	for _, result := range statement.Results {
		if m.isVarying(result) || m.referencesObject(result, func(object types.Object) bool { return slices.Contains(m.effectErrors, object) }) {
			return
		}
		texts = append(texts, m.formatInvariant(result))
	}
	use := invariantUse{"return", strings.Join(texts, ", "), true, true, m.findInvariantBranches(statement, ancestors)}
	if len(texts) > 0 && m.hasOtherInvariant(use) {
		m.addOrderViolation(statement, "returns another result than an earlier line")
	}
}

// checkInvariantAssignment accepts a target that the loop also reads, as to keep the highest of several states.
func (m *mapLoop) checkInvariantAssignment(assignment *ast.AssignStmt, target, value ast.Expr, ancestors []ast.Node) {
	text := types.ExprString(target)
	use := invariantUse{
		text, m.formatInvariant(value), precedesExit(assignment, ancestors), mayPrecedeExit(ancestors),
		m.findInvariantBranches(assignment, ancestors),
	}
	if m.isVarying(target) || text == "_" || !m.hasOtherInvariant(use) {
		return
	}
	var targets []ast.Expr
	for _, body := range m.bodies {
		for syntax := range ast.Preorder(body) {
			switch syntax := syntax.(type) {
			case *ast.AssignStmt:
				targets = append(targets, syntax.Lhs...)
			case *ast.ReturnStmt:
				targets = append(targets, syntax.Results...) // Returning the target does not compare it.
			case *ast.IfStmt:
				// Leaving the loop once the target is set does not rank its values.
				condition, isBinary := syntax.Cond.(*ast.BinaryExpr)
				if isBinary && condition.Op == token.NEQ && endsWithExit([]ast.Node{syntax.Body}) &&
					slices.Contains([]string{`""`, "0", "nil"}, m.formatInvariant(condition.Y)) {
					targets = append(targets, condition.X)
				}
			case ast.Expr:
				if types.ExprString(syntax) == text && !slices.Contains(targets, syntax) {
					return
				}
			}
		}
	}
	m.addOrderViolation(assignment, "overwrites "+text)
}

// checkCompetingBreak reports "if condition { break }" in a loop that another entry can end with a constant result.
func (m *mapLoop) checkCompetingBreak(body ast.Node) {
	block, isBlock := body.(*ast.BlockStmt)
	isReturn := func(use invariantUse) bool { return use.destination == "return" }
	if !isBlock || !slices.ContainsFunc(m.invariants, isReturn) || m.hasKeyCondition() {
		return
	}
	for _, statement := range block.List {
		guard, isIf := statement.(*ast.IfStmt)
		if isIf && len(guard.Body.List) == 1 && guard.Body.List[0] == m.earlyExit && m.isVarying(guard.Cond) {
			m.addOrderViolation(m.earlyExit, "ends it before an entry that returns")
		}
	}
}

// hasOtherInvariant records use, and reports whether the order of the entries decides between it and an earlier one.
func (m *mapLoop) hasOtherInvariant(use invariantUse) bool {
	m.invariants = append(m.invariants, use)
	return slices.ContainsFunc(m.invariants, func(other invariantUse) bool {
		for condition, branch := range use.branches {
			if otherBranch, exists := other.branches[condition]; exists && otherBranch != branch {
				return false
			}
		}
		hasPrecedence := use.isFinal && !other.mayBeFinal || other.isFinal && !use.mayBeFinal
		return other.destination == use.destination && !hasPrecedence && other.value != use.value
	})
}

// findInvariantBranches maps each if or switch statement whose condition is equal in all iterations to the branch that
// it must take for statement to run. That is nil for an omitted else.
func (m *mapLoop) findInvariantBranches(statement ast.Node, ancestors []ast.Node) map[ast.Node]ast.Node {
	branches := map[ast.Node]ast.Node{}
	isVarying := func(condition ast.Expr) bool { return condition != nil && !m.dependsOnlyOn(condition, nil) }
	for _, ancestor := range ancestors {
		switch ancestor := ancestor.(type) {
		case *ast.IfStmt:
			for _, branch := range []ast.Node{ancestor.Body, ancestor.Else} {
				if containsPosition(branch, statement.Pos()) && !isVarying(ancestor.Cond) {
					branches[ancestor] = branch
				}
			}
		case *ast.SwitchStmt:
			for _, clause := range ancestor.Body.List {
				if isVarying(ancestor.Tag) || slices.ContainsFunc(clause.(*ast.CaseClause).List, isVarying) {
					delete(branches, ancestor)
					break
				}
				if containsPosition(clause, statement.Pos()) {
					branches[ancestor] = clause
				}
			}
		case *ast.BlockStmt:
			for _, sibling := range ancestor.List {
				guard, isIf := sibling.(*ast.IfStmt)
				if isIf && guard.End() <= statement.Pos() && isSyntax[*ast.ReturnStmt](getLastStatement(guard.Body)) && !isVarying(guard.Cond) {
					branches[guard] = guard.Else
				}
			}
		}
	}
	return branches
}

// getLastStatement returns nil unless syntax is a block or a case with statements.
func getLastStatement(syntax ast.Node) ast.Stmt {
	if clause, isClause := syntax.(*ast.CaseClause); isClause && len(clause.Body) > 0 {
		return clause.Body[len(clause.Body)-1]
	}
	if block, isBlock := syntax.(*ast.BlockStmt); isBlock && len(block.List) > 0 {
		return block.List[len(block.List)-1]
	}
	return nil
}

// precedesExit reports whether the last of ancestors is a block that ends with a return or a break of the loop, and
// no branch statement after assignment can skip that.
func precedesExit(assignment ast.Node, ancestors []ast.Node) bool {
	block := ancestors[len(ancestors)-1]
	if !endsWithExit(ancestors) {
		return false
	}
	isSkippable := false
	ast.PreorderStack(block, slices.Clone(ancestors[:len(ancestors)-1]), func(syntax ast.Node, stack []ast.Node) bool {
		if other, isBranch := syntax.(*ast.BranchStmt); isBranch && other.Pos() > assignment.Pos() && !breaksLoop(other, stack) {
			isSkippable = true
		}
		return true
	})
	return !isSkippable
}

// mayPrecedeExit reports whether the innermost of ancestors that ends with a jump leaves the loop.
func mayPrecedeExit(ancestors []ast.Node) bool {
	for index, ancestor := range slices.Backward(ancestors) {
		if endsWithExit(ancestors[:index+1]) {
			return true
		}
		if branch, isBranch := getLastStatement(ancestor).(*ast.BranchStmt); isBranch && branch.Tok == token.CONTINUE {
			return false
		}
	}
	return false
}

// endsWithExit reports whether the last statement of the last of ancestors leaves the loop.
func endsWithExit(ancestors []ast.Node) bool {
	switch last := getLastStatement(ancestors[len(ancestors)-1]).(type) {
	case *ast.BranchStmt:
		return breaksLoop(last, ancestors)
	case *ast.ReturnStmt:
		return !slices.ContainsFunc(ancestors, isSyntax[*ast.FuncLit])
	}
	return false
}

// dependsOnlyOn reports whether expression is equal in all iterations in which operand is. operand may be nil.
func (m *mapLoop) dependsOnlyOn(expression, operand ast.Expr) bool {
	isVarying := false
	ast.Inspect(expression, func(syntax ast.Node) bool {
		if part, isExpression := syntax.(ast.Expr); isExpression && operand != nil && types.ExprString(part) == types.ExprString(operand) {
			return false
		}
		switch part := syntax.(type) {
		case *ast.Ident:
			isVarying = isVarying || m.isVarying(part) || m.countAssignments(part) > 0
		case *ast.UnaryExpr:
			isVarying = isVarying || part.Op == token.AND
		case *ast.CallExpr:
			// A closure or a method may have state.
			root, _ := m.findRoot(part.Fun)
			isVarying = isVarying || root != nil && !m.isInner(root)
		}
		return true
	})
	return !isVarying
}

// countAssignments counts the loop's assignments, deletes and clears of the variable that expression is a part of.
func (m *mapLoop) countAssignments(expression ast.Expr) (count int) {
	var targets []ast.Expr
	for _, body := range m.bodies {
		for syntax := range ast.Preorder(body) {
			switch syntax := syntax.(type) {
			case *ast.AssignStmt:
				targets = append(targets, syntax.Lhs...)
			case *ast.IncDecStmt:
				targets = append(targets, syntax.X)
			case *ast.CallExpr:
				name, _ := ast.Unparen(syntax.Fun).(*ast.Ident)
				if builtin, isBuiltin := m.info.Uses[name].(*types.Builtin); isBuiltin && (builtin.Name() == "delete" || builtin.Name() == "clear") {
					targets = append(targets, syntax.Args[0])
				}
			}
		}
	}
	variable, _ := m.findRoot(expression)
	for _, target := range targets {
		if root, _ := m.findRoot(target); root != nil && root == variable {
			count++
		}
	}
	return count
}
