package analyzer

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

const mapLoopFormat = "the loop over a map depends on its random order: line %d %s; iterate over slices.Sorted(maps.Keys(m))"

func (w *walker) iteratesMap(expression ast.Expr) bool {
	_, isMap := getCoreType(w.info.TypeOf(expression)).(*types.Map)
	return isMap || slices.Contains([]string{"maps.Keys", "maps.Values", "maps.All"}, w.findCalleeID(expression))
}

// checkMapIterator accepts an iterator over a map that is ranged over, sorted, or collected into a map.
func (w *walker) checkMapIterator(call *ast.CallExpr) {
	if depth := len(w.ancestors); depth > 0 {
		parent := w.ancestors[depth-1]
		if _, isLoop := parent.(*ast.RangeStmt); isLoop {
			return
		}
		switch w.findCalleeID(parent) {
		case "slices.Sorted", "slices.SortedFunc", "slices.SortedStableFunc", "maps.Collect", "maps.Insert":
			return
		case "slices.Collect", "slices.AppendSeq":
			if assignment, isAssigned := w.ancestors[max(0, depth-2)].(*ast.AssignStmt); isAssigned && w.isSortedAfter(assignment.Lhs[0], assignment) {
				return
			}
		}
	}
	w.addViolation(call, "%s %s", w.findCalleeID(call), iteratesMapOrder)
}

// isSortedAfter reports whether the first use of slice after statement, apart from len, is to sort it.
func (w *walker) isSortedAfter(slice ast.Expr, statement ast.Node) (isSorted bool) {
	text, isDecided := types.ExprString(slice), false
	ast.PreorderStack(w.ancestors[0], nil, func(syntax ast.Node, ancestors []ast.Node) bool {
		if isDecided || syntax.End() <= statement.End() || w.findCalleeID(syntax) == "len" {
			return false
		}
		// Another loop may add to the slice before it is sorted.
		if assignment, isAssignment := syntax.(*ast.AssignStmt); isAssignment && types.ExprString(assignment.Lhs[0]) == text && w.findCalleeID(assignment.Rhs[0]) == "append" {
			return false
		}
		if expression, isExpression := syntax.(ast.Expr); isExpression && types.ExprString(expression) == text {
			isDecided, isSorted = true, slices.ContainsFunc(ancestors, func(ancestor ast.Node) bool {
				id := w.findCalleeID(ancestor)
				return strings.HasPrefix(id, "slices.Sort") || (strings.HasPrefix(id, "sort.") && w.rules.isMutator(w.findFunction(ancestor.(*ast.CallExpr))))
			})
		}
		return true
	})
	return isSorted
}

// mapLoop checks that every statement of a loop over a map commutes with the other iterations.
type mapLoop struct {
	*walker
	// loop is a range statement, or a call that is given a callback. format describes its violations.
	loop   ast.Node
	format string
	// bodies holds the loop and the local functions that it calls.
	bodies []ast.Node
	// key and value are the loop's variables, or nil.
	key, value types.Object
	// keyCandidates holds the variables of a callback or an iterator, any of which may receive the key.
	keyCandidates []types.Object
	// keyDependents holds the variables of the loop that the statements so far have derived from the key.
	keyDependents []types.Object
	// accumulators holds the text of each expression outside the loop that is updated commutatively, and
	// updates holds the syntax that does so.
	accumulators []string
	updates      []ast.Node
	// effectErrors holds the variables that receive the error of an SDK call.
	effectErrors []types.Object
	// invariants is the state of hasOtherInvariant.
	invariants []invariantUse
	hasEffects bool
	earlyExit  ast.Node
	isReported bool
}

func (w *walker) checkMapLoop(loop *ast.RangeStmt) { w.checkLoopWithValue(loop, nil) }

// checkLoopWithValue is checkMapLoop with the knowledge that valueVariable, unless it is nil, does not receive the key.
func (w *walker) checkLoopWithValue(loop *ast.RangeStmt, valueVariable types.Object) {
	if w.isIgnored(loop) {
		return
	}
	m := &mapLoop{walker: w, loop: loop, format: mapLoopFormat, bodies: []ast.Node{loop}}
	key, hasKey := loop.Key.(*ast.Ident)
	if (loop.Key == nil || (hasKey && key.Name == "_")) && loop.Value == nil {
		return // All iterations are equal.
	}
	if hasKey && w.findCalleeID(loop.X) != "maps.Values" {
		m.key = w.info.ObjectOf(key)
	}
	if value, hasValue := loop.Value.(*ast.Ident); hasValue && w.iteratesMap(loop.X) {
		m.value = w.info.ObjectOf(value)
	} else if hasValue {
		m.keyCandidates = append(m.keyCandidates, w.info.ObjectOf(value))
	}
	m.setValue(valueVariable)
	m.checkIterations(loop.Body)
}

// setValue notes that variable, unless it is nil, receives something that several entries can share.
func (m *mapLoop) setValue(variable types.Object) {
	if variable == nil {
		return
	}
	if m.key == variable {
		m.key = nil
	}
	m.value = variable
	m.keyCandidates = slices.DeleteFunc(m.keyCandidates, func(candidate types.Object) bool { return candidate == variable })
}

func (m *mapLoop) checkIterations(body ast.Node) {
	m.checkBody(body)
	m.checkCompetingBreak(body)
	if m.earlyExit != nil && (m.hasEffects || len(m.accumulators) > 0) {
		m.addOrderViolation(m.earlyExit, "ends it after some of the iterations")
	}
	ast.Inspect(body, func(syntax ast.Node) bool {
		if expression, isExpression := syntax.(ast.Expr); isExpression && slices.Contains(m.accumulators, types.ExprString(expression)) && !slices.Contains(m.updates, syntax) {
			m.addOrderViolation(syntax, "reads the intermediate value of "+types.ExprString(expression))
		}
		return !slices.Contains(m.updates, syntax)
	})
}

func (m *mapLoop) checkBody(body ast.Node) {
	ast.PreorderStack(body, nil, func(syntax ast.Node, ancestors []ast.Node) bool {
		m.checkSyntax(syntax, ancestors)
		return true
	})
}

func (m *mapLoop) newViolation(cause ast.Node, description string) violation {
	return violation{Position: m.getPosition(m.loop), Message: fmt.Sprintf(m.format, m.getPosition(cause).Line, description)}
}

func (m *mapLoop) addOrderViolation(cause ast.Node, description string) {
	if !m.isReported && !m.isIgnored(cause) {
		m.node.Violations, m.isReported = append(m.node.Violations, m.newViolation(cause, description)), true
	}
}

func (m *mapLoop) referencesObject(syntax ast.Node, matches func(types.Object) bool) bool {
	for part := range ast.Preorder(syntax) {
		if identifier, isIdentifier := part.(*ast.Ident); isIdentifier && m.info.Uses[identifier] != nil && matches(m.info.Uses[identifier]) {
			return true
		}
	}
	return false
}

func (m *mapLoop) isInner(object types.Object) bool {
	return slices.ContainsFunc(m.bodies, func(body ast.Node) bool { return containsPosition(body, object.Pos()) })
}

// isVarying reports whether syntax can differ between iterations.
func (m *mapLoop) isVarying(syntax ast.Node) bool {
	return m.referencesObject(syntax, func(object types.Object) bool { return m.isInner(object) || object == m.key })
}

// isPrivate reports whether expression belongs to one iteration: it is declared in the loop, or it is
// an element whose index contains the key.
func (m *mapLoop) isPrivate(expression ast.Expr) bool {
	if root, _ := m.findRoot(expression); root == nil || m.isInner(root) {
		return true
	}
	for part := range ast.Preorder(expression) {
		if element, isElement := part.(*ast.IndexExpr); isElement && m.mentionsKey(element.Index) {
			return true
		}
	}
	return false
}

func (m *mapLoop) mentionsKey(syntax ast.Node) bool {
	return m.referencesObject(syntax, func(object types.Object) bool {
		// A parameter of a local function may hold the key.
		return object == m.key || slices.Contains(m.keyCandidates, object) || (m.isInner(object) && !containsPosition(m.loop, object.Pos()))
	})
}

// dependsOnKey is mentionsKey that also follows assignments.
func (m *mapLoop) dependsOnKey(expression ast.Expr) bool {
	return expression != nil && (m.mentionsKey(expression) ||
		m.referencesObject(expression, func(object types.Object) bool { return slices.Contains(m.keyDependents, object) }))
}

// trackKeyDependence notes that target depends on the key if value or a condition among ancestors does.
func (m *mapLoop) trackKeyDependence(target, value ast.Expr, ancestors []ast.Node) {
	root, _ := m.findRoot(target)
	if root == nil || !m.isInner(root) {
		return
	}
	sources := []ast.Expr{value}
	for _, ancestor := range ancestors {
		if containsPosition(ancestor, root.Pos()) {
			continue // The variable does not outlive that condition.
		}
		sources = append(sources, listConditions(ancestor)...)
	}
	if slices.ContainsFunc(sources, m.dependsOnKey) {
		m.keyDependents = append(m.keyDependents, root)
	}
}

// listConditions returns the conditions of an if statement, a switch or a case. An element may be nil.
func listConditions(syntax ast.Node) []ast.Expr {
	switch condition := syntax.(type) {
	case *ast.IfStmt:
		return []ast.Expr{condition.Cond}
	case *ast.SwitchStmt:
		return []ast.Expr{condition.Tag}
	case *ast.CaseClause:
		return condition.List
	}
	return nil
}

func (m *mapLoop) checkSyntax(syntax ast.Node, ancestors []ast.Node) {
	switch syntax := syntax.(type) {
	case *ast.ValueSpec:
		for index := 0; index < len(syntax.Names) && len(syntax.Values) > 0; index++ {
			m.trackKeyDependence(syntax.Names[index], syntax.Values[min(index, len(syntax.Values)-1)], ancestors)
		}
	case *ast.AssignStmt:
		for index, target := range syntax.Lhs {
			m.trackKeyDependence(target, syntax.Rhs[min(index, len(syntax.Rhs)-1)], ancestors)
			m.checkAssignment(syntax, target, syntax.Rhs[min(index, len(syntax.Rhs)-1)], ancestors)
		}
	case *ast.IncDecStmt:
		if !m.isPrivate(syntax.X) {
			m.addAccumulator(syntax.X, syntax.X)
		}
	case *ast.CallExpr:
		m.checkCall(syntax)
	case *ast.ReturnStmt:
		if slices.ContainsFunc(ancestors, isSyntax[*ast.FuncLit]) {
			return
		}
		m.checkInvariantReturn(syntax, ancestors)
		for _, result := range syntax.Results {
			// An effect fails only for an invalid amount, so its error may be returned.
			if m.referencesObject(result, func(object types.Object) bool { return m.isInner(object) && !slices.Contains(m.effectErrors, object) }) {
				m.addOrderViolation(syntax, "returns a value of the first matching entry")
			}
		}
	case *ast.BranchStmt:
		if breaksLoop(syntax, ancestors) {
			m.earlyExit = syntax
		}
	}
}

func breaksLoop(branch *ast.BranchStmt, ancestors []ast.Node) bool {
	isNested := slices.ContainsFunc(ancestors, func(ancestor ast.Node) bool {
		return isSyntax[*ast.ForStmt](ancestor) || isSyntax[*ast.RangeStmt](ancestor) || isSyntax[*ast.CaseClause](ancestor)
	})
	if branch.Label != nil {
		isNested = slices.ContainsFunc(ancestors, func(ancestor ast.Node) bool {
			statement, isLabeled := ancestor.(*ast.LabeledStmt)
			return isLabeled && statement.Label.Name == branch.Label.Name
		})
	}
	return branch.Tok == token.BREAK && !isNested
}

func isSyntax[T ast.Node](syntax ast.Node) bool {
	_, matches := syntax.(T)
	return matches
}

func (m *mapLoop) addAccumulator(target ast.Expr, updates ...ast.Node) {
	m.accumulators, m.updates = append(m.accumulators, types.ExprString(target)), append(m.updates, updates...)
}

func (m *mapLoop) checkAssignment(assignment *ast.AssignStmt, target, value ast.Expr, ancestors []ast.Node) {
	describesEntry := m.findCalleeID(value) == sdkPath+".Errorf" && m.isVarying(value)
	if identifier, isIdentifier := target.(*ast.Ident); isIdentifier && strings.HasPrefix(m.findCalleeID(value), sdkPath+".") && !describesEntry {
		m.effectErrors = append(m.effectErrors, m.info.ObjectOf(identifier))
		if m.findCalleeID(value) == sdkPath+".Errorf" {
			m.checkInvariantAssignment(assignment, target, value, ancestors)
		}
		return
	}
	if m.isPrivate(target) {
		root, _ := m.findRoot(target)
		m.hasEffects = m.hasEffects || (root != nil && !m.isInner(root))
		m.checkHiddenAccumulation(assignment)
		return
	}
	text := types.ExprString(target)
	isTarget := func(expression ast.Expr) bool { return types.ExprString(expression) == text }
	basic, _ := getCoreType(m.info.TypeOf(target)).(*types.Basic)
	isInteger := basic != nil && basic.Info()&types.IsInteger != 0
	binary, _ := value.(*ast.BinaryExpr)
	element, _ := target.(*ast.IndexExpr)
	switch calleeID := m.findCalleeID(value); {
	case isInteger && slices.Contains([]token.Token{token.ADD_ASSIGN, token.SUB_ASSIGN, token.MUL_ASSIGN, token.OR_ASSIGN, token.AND_ASSIGN, token.XOR_ASSIGN}, assignment.Tok):
		m.addAccumulator(target, target)
	case assignment.Tok != token.ASSIGN:
		m.addOrderViolation(assignment, "updates "+text+" with an operation that is not commutative and associative")
	case binary != nil && isTarget(binary.X) && (binary.Op == token.LAND || binary.Op == token.LOR || (isInteger && (binary.Op == token.ADD || binary.Op == token.SUB))):
		m.addAccumulator(target, target, binary.X)
	case (calleeID == "min" || calleeID == "max") && slices.ContainsFunc(value.(*ast.CallExpr).Args, isTarget):
		m.addAccumulator(target, assignment)
	case calleeID == "append":
		m.addAccumulator(target, assignment)
		if !m.isSortedAfter(target, m.loop) {
			m.addOrderViolation(assignment, "appends to "+text+", which is not sorted next")
		}
	case element != nil && m.isSortedAfter(element.X, m.loop):
		m.addAccumulator(element.X, target)
	case !m.isVarying(value) && (element == nil || m.isVarying(element.Index) || m.info.Types[element.Index].Value != nil):
		m.hasEffects = m.hasEffects || element != nil
		m.checkInvariantAssignment(assignment, target, value, ancestors)
	case element != nil && m.isVarying(element.Index) && m.dependsOnlyOn(value, element.Index) && m.countAssignments(target) == 1:
		m.hasEffects = true // Equal indexes get equal values.
	default:
		// "if value > target { target = value }" keeps an extreme.
		for _, ancestor := range ancestors {
			if condition, isIf := ancestor.(*ast.IfStmt); isIf && comparesOperands(condition.Cond, text, types.ExprString(value)) {
				m.addAccumulator(target, target, condition.Cond)
				m.checkEffectsOfExtreme(condition.Body, text)
				return
			}
		}
		m.addOrderViolation(assignment, "overwrites "+text)
	}
}

// checkEffectsOfExtreme reports the effects in body, which runs whenever the variable named text reaches a new extreme.
func (m *mapLoop) checkEffectsOfExtreme(body ast.Node, text string) {
	for syntax := range ast.Preorder(body) {
		id := m.findCalleeID(syntax)
		name := id[strings.LastIndex(id, ".")+1:]
		if strings.HasPrefix(id, sdkPath+".") && slices.Contains([]string{"Add", "Transfer", "Withdraw", "Send", "Publish", "Start"}, name) {
			m.addOrderViolation(syntax, "has an effect that depends on the intermediate value of "+text)
		}
	}
}

func comparesOperands(condition ast.Expr, first, second string) bool {
	for part := range ast.Preorder(condition) {
		if binary, isBinary := part.(*ast.BinaryExpr); isBinary && slices.Contains([]token.Token{token.LSS, token.LEQ, token.GTR, token.GEQ}, binary.Op) {
			if left, right := types.ExprString(binary.X), types.ExprString(binary.Y); (left == first && right == second) || (left == second && right == first) {
				return true
			}
		}
	}
	return false
}

func (m *mapLoop) checkCall(call *ast.CallExpr) {
	m.markCallbacks(call)
	function := m.findFunction(call)
	if function == nil {
		root, _ := m.findRoot(call.Fun)
		if literal := m.literals[root]; literal != nil {
			if !slices.Contains(m.bodies, ast.Node(literal)) {
				m.bodies = append(m.bodies, literal)
				m.checkBody(literal)
			}
		} else if root != nil && slices.ContainsFunc(call.Args, func(argument ast.Expr) bool { return isTransaction(m.info.TypeOf(argument)) }) {
			m.addOrderViolation(call, "passes the transaction to "+types.ExprString(call.Fun))
		}
		return
	}
	description, operand := "calls "+getDisplayName(function), m.findFirstOperand(call)
	switch packagePath := function.Pkg().Path(); {
	case m.rules.isOrdered(function):
		m.addOrderViolation(call, description+", whose order is recorded")
	case getID(function) == sdkPath+".Reservation.GetRemaining" && !m.isPrivate(operand) && m.debitsReservation(operand):
		m.addOrderViolation(call, description+", whose result depends on the earlier entries")
	case isSend(function) && m.isKeyedByValue(operand) &&
		slices.ContainsFunc(call.Args, m.dependsOnKey):
		m.addOrderViolation(call, description+" on a key that several entries can have as their value")
	case packagePath == sdkPath:
		m.hasEffects = true
		if isSend(function) && !m.isVarying(operand) {
			m.addOrderViolation(call, description+" on one key, which keeps the order of its messages")
		}
	case m.rules.isAppender(function):
		if !m.isPrivate(operand) {
			m.addOrderViolation(call, description+" on "+types.ExprString(operand))
		}
	case !m.isIgnored(call):
		conditional := m.newViolation(call, description+", which makes an SDK call whose order is recorded")
		conditional.IfOrdered = getID(function)
		m.node.Violations = append(m.node.Violations, conditional)
		m.checkIndirectSends(call, function)
		m.checkIndirectAccumulations(call, function)
		m.visitOperands(call, function, func(operand ast.Expr, location string) {
			if unary, isAddress := operand.(*ast.UnaryExpr); isAddress {
				operand = unary.X
			}
			if !m.isPrivate(operand) && !m.isSortedAfter(operand, m.loop) {
				conditional := m.newViolation(call, description+", which appends to "+types.ExprString(operand))
				conditional.IfAppended = location
				m.node.Violations = append(m.node.Violations, conditional)
			}
		})
	}
}

// debitsReservation reports whether the loop uses reservation in a call other than GetRemaining.
func (m *mapLoop) debitsReservation(reservation ast.Expr) bool {
	isReservation := func(operand ast.Expr) bool {
		return operand != nil && types.ExprString(operand) == types.ExprString(reservation)
	}
	for _, body := range m.bodies {
		for syntax := range ast.Preorder(body) {
			call, isCall := syntax.(*ast.CallExpr)
			if isCall && m.findCalleeID(call) != sdkPath+".Reservation.GetRemaining" &&
				(isReservation(m.findReceiver(call.Fun)) || slices.ContainsFunc(call.Args, isReservation)) {
				return true
			}
		}
	}
	return false
}

// isKeyedByValue reports whether operand is a call such as Key(value), in which only the entry's value varies.
func (m *mapLoop) isKeyedByValue(operand ast.Expr) bool {
	call, isCall := operand.(*ast.CallExpr)
	return isCall && m.value != nil && slices.ContainsFunc(call.Args, func(argument ast.Expr) bool {
		identifier, isIdentifier := argument.(*ast.Ident)
		return isIdentifier && m.info.Uses[identifier] == m.value
	}) && !m.referencesObject(operand, func(object types.Object) bool {
		return object == m.key || m.isInner(object) && object != m.value
	})
}
