package analyzer

import (
	"fmt"
	"go/ast"
	"go/types"
)

// This file follows map order through callbacks and iterators. A function that calls a parameter for each entry of a
// map writes that parameter's iteration location, so the solver propagates the fact like any other write.

const callbackFormat = "the callback runs in the random order of a map: line %d %s; iterate over slices.Sorted(maps.Keys(m))"

// yieldIndex is the parameter index for the yield function of the iterator that a function returns.
const yieldIndex = -2

func getIterationLocation(parameterLocation string) string {
	return parameterLocation + " in map order"
}

// getValueLocation is written if the argument at argumentIndex of such calls does not depend on the map's key.
func getValueLocation(parameterLocation string, argumentIndex int) string {
	return fmt.Sprint(parameterLocation, " with a map value as argument ", argumentIndex)
}

// findCallbackLocation returns the location of expression if that is a parameter of a function type.
func (w *walker) findCallbackLocation(expression ast.Expr) (location string, exists bool) {
	identifier, _ := ast.Unparen(expression).(*ast.Ident)
	variable, isVariable := w.info.Uses[identifier].(*types.Var)
	if !isVariable || !isFunctionType(variable.Type()) || w.isIgnored(expression) {
		return "", false
	}
	alias := w.aliases[variable]
	return alias.Location, alias.Location != "" && alias.Name == ""
}

// markParameter records that expression, if it is a parameter of a function type, is called in map order.
func (w *walker) markParameter(expression ast.Expr) {
	if location, exists := w.findCallbackLocation(expression); exists {
		w.node.Writes = append(w.node.Writes, write{Location: getIterationLocation(location)})
	}
}

// linkValueLocations lets the function of the given type at location receive the arguments of that at sourceLocation.
func (w *walker) linkValueLocations(location, sourceLocation string, functionType types.Type) {
	for index := range getCoreType(functionType).(*types.Signature).Params().Len() {
		w.node.Writes = append(w.node.Writes, write{
			Location: getValueLocation(location, index), IfWritten: getValueLocation(sourceLocation, index),
		})
	}
}

func isFunctionType(t types.Type) bool {
	if t == nil {
		return false
	}
	_, isFunction := getCoreType(t).(*types.Signature)
	return isFunction
}

// markCallbacks marks the parameters that call calls or passes on.
func (m *mapLoop) markCallbacks(call *ast.CallExpr) {
	m.markParameter(call.Fun)
	location, isCallback := m.findCallbackLocation(call.Fun)
	for index, argument := range call.Args {
		m.markParameter(argument)
		if isCallback && m.isVarying(argument) && !m.dependsOnKey(argument) {
			m.node.Writes = append(m.node.Writes, write{Location: getValueLocation(location, index)})
		}
	}
}

// checkIfWritten makes what check finds depend on whether location is written.
func (w *walker) checkIfWritten(location string, check func()) {
	violationCount, writeCount := len(w.node.Violations), len(w.node.Writes)
	check()
	for index := violationCount; index < len(w.node.Violations); index++ {
		w.node.Violations[index].IfWritten = location
	}
	for index := writeCount; index < len(w.node.Writes); index++ {
		w.node.Writes[index].IfWritten = location
	}
}

// checkCallback checks an operand of call, for the parameter at location, like the body of a loop over a map.
func (w *walker) checkCallback(call *ast.CallExpr, operand ast.Expr, location string) {
	if !isFunctionType(w.info.TypeOf(operand)) || w.isIgnored(call) || len(w.ancestors) == 0 {
		return
	}
	literal, isLiteral := ast.Unparen(operand).(*ast.FuncLit)
	if root, _ := w.findRoot(operand); !isLiteral {
		literal = w.literals[root]
	}
	w.checkIfWritten(getIterationLocation(location), func() {
		w.markParameter(operand)
		m := &mapLoop{walker: w, loop: call, format: callbackFormat}
		if literal != nil {
			w.checkLiteral(call, literal, nil)
		} else if function := w.findFunction(&ast.CallExpr{Fun: operand}); function != nil {
			found := m.newViolation(operand, "calls "+getDisplayName(function)+", which makes an SDK call whose order is recorded")
			if !w.rules.isOrdered(function) {
				found.IfOrdered = getID(function)
			}
			w.node.Violations = append(w.node.Violations, found)
		}
	})
	if operandLocation, isParameter := w.findCallbackLocation(operand); isParameter {
		w.linkValueLocations(operandLocation, location, w.info.TypeOf(operand))
	}
	if literal != nil {
		parameters := w.info.TypeOf(literal).(*types.Signature).Params()
		for index := range parameters.Len() {
			w.checkIfWritten(getValueLocation(location, index), func() { w.checkLiteral(call, literal, parameters.At(index)) })
		}
	}
}

// checkLiteral checks a callback of call. valueParameter is as in mapLoop.setValue.
func (w *walker) checkLiteral(call *ast.CallExpr, literal *ast.FuncLit, valueParameter types.Object) {
	m := &mapLoop{walker: w, loop: call, format: callbackFormat, bodies: []ast.Node{literal}}
	parameters := w.info.TypeOf(literal).(*types.Signature).Params()
	for parameter := range parameters.Variables() {
		if !isTransaction(parameter.Type()) {
			m.keyCandidates = append(m.keyCandidates, parameter)
		}
	}
	if parameters.Len() > 0 {
		m.setValue(valueParameter)
		m.checkIterations(literal)
	}
}

// checkIteratorLoop checks a loop over a function, or over the iterator that a function returns.
func (w *walker) checkIteratorLoop(loop *ast.RangeStmt) {
	call, isCall := ast.Unparen(loop.X).(*ast.CallExpr)
	index := yieldIndex
	if !isCall {
		call, index = &ast.CallExpr{Fun: loop.X}, 0
	}
	if function := w.findFunction(call); function != nil {
		location := getParameterLocation(getID(function), index)
		w.checkIfWritten(getIterationLocation(location), func() { w.checkMapLoop(loop) })
		for argumentIndex, variable := range []ast.Expr{loop.Key, loop.Value} {
			if identifier, isIdentifier := variable.(*ast.Ident); isIdentifier {
				w.checkIfWritten(getValueLocation(location, argumentIndex), func() {
					w.checkLoopWithValue(loop, w.info.ObjectOf(identifier))
				})
			}
		}
	}
}

// visitReturn links the function to the first parameter of a function literal that it returns.
func (w *walker) visitReturn(statement *ast.ReturnStmt) {
	for _, result := range statement.Results {
		if literal, isLiteral := result.(*ast.FuncLit); isLiteral {
			location := getParameterLocation(w.node.ID, yieldIndex)
			yieldLocation := getParameterLocation(w.getPositionID(literal.Pos()), 0)
			w.node.Writes = append(w.node.Writes,
				write{Location: getIterationLocation(location), IfWritten: getIterationLocation(yieldLocation)})
			parameters := w.info.TypeOf(literal).(*types.Signature).Params()
			if parameters.Len() > 0 && isFunctionType(parameters.At(0).Type()) {
				w.linkValueLocations(location, yieldLocation, parameters.At(0).Type())
			}
		}
	}
}
