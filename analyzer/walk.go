package analyzer

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

func (w *walker) walkSyntax(root ast.Node) {
	ast.PreorderStack(root, nil, func(syntax ast.Node, ancestors []ast.Node) bool {
		w.ancestors = ancestors
		if expression, isExpression := syntax.(ast.Expr); isExpression {
			w.addTypeEdges(w.info.Types[expression].Type, syntax)
		}
		switch syntax := syntax.(type) {
		case *ast.FuncLit:
			w.visitLiteral(syntax)
			return false
		case *ast.Ident:
			w.visitIdentifier(syntax)
		case *ast.CallExpr:
			w.visitCall(syntax)
		case *ast.AssignStmt:
			w.visitAssignment(syntax.Lhs, syntax.Rhs)
		case *ast.ValueSpec:
			for index, name := range syntax.Names[:min(len(syntax.Names), len(syntax.Values))] {
				w.visitAssignment([]ast.Expr{name}, syntax.Values[index:index+1])
			}
		case *ast.IncDecStmt:
			w.addWrite(syntax.X, false, "")
		case *ast.CompositeLit:
			w.visitStructLiteral(syntax)
		case *ast.RangeStmt:
			w.visitRange(syntax)
		case *ast.GoStmt:
			w.addViolation(syntax, "the go statement %s", isConcurrency)
		case *ast.SelectStmt:
			w.addViolation(syntax, "the select statement %s", isConcurrency)
		case *ast.SendStmt:
			w.addChannelViolation(syntax)
		case *ast.UnaryExpr:
			if syntax.Op == token.ARROW {
				w.addChannelViolation(syntax)
			}
		}
		return true
	})
}

// addChannelViolation skips the cases of a select statement, which is reported as a whole.
func (w *walker) addChannelViolation(syntax ast.Node) {
	if !slices.ContainsFunc(w.ancestors, func(ancestor ast.Node) bool {
		clause, isClause := ancestor.(*ast.CommClause)
		return isClause && syntax.Pos() < clause.Colon
	}) {
		w.addViolation(syntax, "the channel operation %s", isConcurrency)
	}
}

// findEnclosingCall returns the call whose function is the current syntax node, or nil.
func (w *walker) findEnclosingCall(syntax ast.Node) *ast.CallExpr {
	for _, ancestor := range slices.Backward(w.ancestors) {
		switch ancestor := ancestor.(type) {
		case *ast.CallExpr:
			if ancestor.Fun == syntax {
				return ancestor
			}
			return nil
		case *ast.SelectorExpr, *ast.IndexExpr, *ast.IndexListExpr, *ast.ParenExpr:
			syntax = ancestor
		default:
			return nil
		}
	}
	return nil
}

// findFunction returns the function or method that call names, or nil.
func (w *walker) findFunction(call *ast.CallExpr) *types.Func {
	if function, isFunction := typeutil.Callee(w.info, call).(*types.Func); isFunction && function.Pkg() != nil {
		return function
	}
	return nil
}

// findCalleeID returns the ID of the function that expression calls, the name of a builtin, or "".
func (w *walker) findCalleeID(expression ast.Node) string {
	if call, isCall := expression.(*ast.CallExpr); isCall {
		if function := w.findFunction(call); function != nil {
			return getID(function)
		}
		if builtin, isBuiltin := typeutil.Callee(w.info, call).(*types.Builtin); isBuiltin {
			return builtin.Name()
		}
	}
	return ""
}

func (w *walker) visitLiteral(literal *ast.FuncLit) {
	id := w.getPositionID(literal.Pos())
	w.addEdge(literal, edge{Target: id, IsCall: w.findEnclosingCall(literal) != nil})
	// The value of a field is walked a second time, for the field's node.
	if w.syntax == nil || w.isIgnored(literal) {
		return
	}
	w.literalCount++
	n := w.addNode(id, fmt.Sprint(w.node.Name, ".func", w.literalCount), kindFunction)
	inner := &walker{summarizer: w.summarizer, node: n, syntax: literal, parent: w}
	inner.walkFunction(w.info.TypeOf(literal).(*types.Signature), literal.Body)
}

func (w *walker) visitIdentifier(identifier *ast.Ident) {
	object := w.info.Uses[identifier]
	if builtin, isBuiltin := object.(*types.Builtin); isBuiltin {
		switch builtin.Name() {
		case "recover":
			w.addViolation(identifier, "recover also intercepts the panic with which a transaction suspends; return an error instead")
		case "print", "println":
			w.addViolation(identifier, "%s %s", builtin.Name(), printsOutput)
		}
	}
	if object == nil || object.Pkg() == nil {
		return
	}
	switch object := object.(type) {
	case *types.Func:
		w.visitFunctionReference(identifier, object)
	case *types.Var:
		if isPackageLevel(object) {
			w.addReference(identifier, object, false)
		} else if object.IsField() && holdsFunction(object.Type()) {
			w.addEdge(identifier, edge{Target: getFieldID(object)})
		} else if !object.IsField() && w.findOwner(object) != nil {
			w.addEdge(identifier, edge{Target: w.getPositionID(object.Pos())})
		}
	}
}

func (w *walker) addReference(identifier *ast.Ident, object types.Object, isCall bool) {
	if reason := w.rules.findReason(object); reason != "" {
		w.addViolation(identifier, "%s %s", getDisplayName(object), reason)
	} else {
		w.addEdge(identifier, edge{Target: getID(object), IsCall: isCall})
	}
}

func (w *walker) visitFunctionReference(identifier *ast.Ident, function *types.Func) {
	call := w.findEnclosingCall(identifier)
	isCall := call != nil
	w.addReference(identifier, function, isCall)
	if slices.Contains([]string{"maps.Keys", "maps.Values", "maps.All"}, getID(function)) {
		w.checkMapIterator(identifier, function, call)
	}
	if receiver := function.Signature().Recv(); receiver != nil {
		if methods, isInterface := receiver.Type().Underlying().(*types.Interface); isInterface && !slices.Contains(standardInterfacePackages, function.Pkg().Path()) {
			dynamic := edge{Target: function.Name(), IsCall: isCall}
			for method := range methods.Methods() {
				dynamic.Interface = append(dynamic.Interface, method.Name())
			}
			w.addEdge(identifier, dynamic)
		}
	}
	// The SDK decodes and validates the type arguments of a declaration, even if no program mentions them.
	if instance, isGeneric := w.info.Instances[identifier]; isGeneric && function.Pkg().Path() == sdkPath {
		declaration := &walker{summarizer: w.summarizer, node: w.addNode(w.getPositionID(identifier.Pos()), getDisplayName(function), kindProgram)}
		for argument := range instance.TypeArgs.Types() {
			declaration.addTypeEdges(argument, identifier)
		}
		if function.Name() == "NewMap" {
			declaration.checkMapValue(identifier, instance.TypeArgs.At(1))
		}
	}
}

func (w *walker) visitCall(call *ast.CallExpr) {
	switch w.findCalleeID(call) {
	case "delete", "clear", "copy":
		w.addWrite(call.Args[0], true, "")
	case "close":
		w.addChannelViolation(call)
	case sdkPath + ".NewProgram":
		w.visitProgramFunction(call)
	}
	function := w.findFunction(call)
	if function == nil {
		return
	}
	if operand := w.findFirstOperand(call); operand != nil && w.rules.isMutator(function) {
		w.addWrite(operand, true, "")
	}
	if storesInArgument(function) && len(call.Args) > 0 {
		w.addWrite(call.Args[len(call.Args)-1], true, "")
	}
	w.visitOperands(call, function, func(operand ast.Expr, location string) {
		w.addWrite(operand, true, location)
	})
}

// visitOperands visits the receiver and the arguments of a call, each with the location of its parameter.
func (w *walker) visitOperands(call *ast.CallExpr, function *types.Func, visit func(operand ast.Expr, location string)) {
	if receiver := w.findReceiver(call.Fun); receiver != nil {
		visit(receiver, getParameterLocation(getID(function), receiverIndex))
	}
	for index, argument := range call.Args {
		visit(argument, getParameterLocation(getID(function), index))
	}
}

// findReceiver returns x if expression is the method value x.Method, and otherwise nil.
func (w *walker) findReceiver(expression ast.Expr) ast.Expr {
	if selector, isSelector := ast.Unparen(expression).(*ast.SelectorExpr); isSelector {
		if selection := w.info.Selections[selector]; selection != nil && selection.Kind() == types.MethodVal {
			return selector.X
		}
	}
	return nil
}

// findFirstOperand returns the receiver of call, or else its first argument, or nil.
func (w *walker) findFirstOperand(call *ast.CallExpr) ast.Expr {
	if receiver := w.findReceiver(call.Fun); receiver != nil || len(call.Args) == 0 {
		return receiver
	}
	return call.Args[0]
}

// visitProgramFunction treats the receiver of a method that serves as a program like a global variable.
func (w *walker) visitProgramFunction(call *ast.CallExpr) {
	function := call.Args[len(call.Args)-1]
	receiver := w.findReceiver(function)
	if receiver == nil || w.isIgnored(function) {
		return
	}
	method := w.info.Uses[ast.Unparen(function).(*ast.SelectorExpr).Sel]
	n := w.addNode(w.getPositionID(function.Pos()), "reprise.NewProgram", kindProgram)
	n.Writes = []write{{
		Location: n.ID, Name: types.ExprString(receiver), IfWritten: getParameterLocation(getID(method), receiverIndex), Position: w.getPosition(function),
	}}
}

func (w *walker) visitRange(loop *ast.RangeStmt) {
	if _, isChannel := getCoreType(w.info.TypeOf(loop.X)).(*types.Chan); isChannel {
		w.addChannelViolation(loop)
	}
	if mapType, isMap := getCoreType(w.info.TypeOf(loop.X)).(*types.Map); isMap && loop.Key != nil {
		w.checkMapLoop(loop, mapType)
	}
	if value, isIdentifier := loop.Value.(*ast.Ident); isIdentifier {
		w.updateAlias(value, loop.X)
	}
}

// getCoreType returns the underlying type, and for a type parameter that of its first type term.
func getCoreType(t types.Type) types.Type {
	if constraint, isInterface := t.Underlying().(*types.Interface); isInterface {
		for embedded := range constraint.EmbeddedTypes() {
			if union, isUnion := embedded.(*types.Union); isUnion {
				embedded = union.Term(0).Type()
			}
			return getCoreType(embedded)
		}
	}
	return t.Underlying()
}
