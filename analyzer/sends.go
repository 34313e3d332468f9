package analyzer

import (
	"go/ast"
	"go/types"
	"slices"
)

// This file follows sends through functions. A key keeps the order of its messages, so a function that sends a
// parameter to a fixed key appends to that parameter's send location, and the solver propagates it like any append.

func getSendLocation(parameterLocation string) string { return parameterLocation + " sent to one key" }

func isSend(function *types.Func) bool {
	return function.Pkg().Path() == sdkPath && (function.Name() == "Send" || function.Name() == "Publish")
}

// visitSend records the parameters that call sends to a fixed key, or passes to a function that may do so.
func (w *walker) visitSend(call *ast.CallExpr, function *types.Func) {
	if !slices.ContainsFunc(call.Args, func(argument ast.Expr) bool { return isTransaction(w.info.TypeOf(argument)) }) {
		return
	}
	key := w.findReceiver(call.Fun)
	hasFixedKey := isSend(function) && key != nil && len(w.listLocalVariables(key)) == 0
	for index, argument := range call.Args {
		for _, variable := range w.listLocalVariables(argument) {
			alias := w.aliases[variable]
			if alias.Location == "" || alias.Name != "" {
				continue
			}
			send := write{Location: getSendLocation(alias.Location), IsAppend: hasFixedKey}
			if !hasFixedKey {
				send.IfWritten = getSendLocation(getParameterLocation(getID(function), index))
			}
			w.node.Writes = append(w.node.Writes, send)
		}
	}
}

// listLocalVariables returns the parameters and local variables that expression uses, except the transaction.
func (w *walker) listLocalVariables(expression ast.Expr) (variables []*types.Var) {
	for part := range ast.Preorder(expression) {
		identifier, _ := part.(*ast.Ident)
		variable, isVariable := w.info.Uses[identifier].(*types.Var)
		if isVariable && !variable.IsField() && !isPackageLevel(variable) && !isTransaction(variable.Type()) {
			variables = append(variables, variable)
		}
	}
	return variables
}

// checkIndirectSends reports the varying arguments of call that function sends to one key.
func (m *mapLoop) checkIndirectSends(call *ast.CallExpr, function *types.Func) {
	for index, argument := range call.Args {
		if m.isVarying(argument) {
			conditional := m.newViolation(call,
				"calls "+getDisplayName(function)+", which sends "+types.ExprString(argument)+" to one key")
			conditional.IfAppended = getSendLocation(getParameterLocation(getID(function), index))
			m.node.Violations = append(m.node.Violations, conditional)
		}
	}
}
