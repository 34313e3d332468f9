package analyzer

import (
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

// markParameter records that expression, if it is a parameter of a function type, is called in map order.
func (w *walker) markParameter(expression ast.Expr) {
	identifier, _ := ast.Unparen(expression).(*ast.Ident)
	variable, isVariable := w.info.Uses[identifier].(*types.Var)
	if !isVariable || !isFunctionType(variable.Type()) || w.isIgnored(expression) {
		return
	}
	if alias := w.aliases[variable]; alias.Location != "" && alias.Name == "" {
		w.node.Writes = append(w.node.Writes, write{Location: getIterationLocation(alias.Location)})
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
	for _, argument := range call.Args {
		m.markParameter(argument)
	}
}

// checkIfIterated makes what check finds depend on whether the parameter at location is called in map order.
func (w *walker) checkIfIterated(location string, check func()) {
	violationCount, writeCount := len(w.node.Violations), len(w.node.Writes)
	check()
	for index := violationCount; index < len(w.node.Violations); index++ {
		w.node.Violations[index].IfWritten = getIterationLocation(location)
	}
	for index := writeCount; index < len(w.node.Writes); index++ {
		w.node.Writes[index].IfWritten = getIterationLocation(location)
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
	w.checkIfIterated(location, func() {
		w.markParameter(operand)
		m := &mapLoop{walker: w, loop: call, format: callbackFormat}
		if literal != nil {
			m.bodies = []ast.Node{literal}
			if parameters := w.info.TypeOf(literal).(*types.Signature).Params(); parameters.Len() > 0 {
				for parameter := range parameters.Variables() {
					if !isTransaction(parameter.Type()) {
						m.keyCandidates = append(m.keyCandidates, parameter)
					}
				}
				m.checkIterations(literal)
			}
		} else if function := w.findFunction(&ast.CallExpr{Fun: operand}); function != nil {
			found := m.newViolation(operand, "calls "+getDisplayName(function)+", which makes an SDK call whose order is recorded")
			if !w.rules.isOrdered(function) {
				found.IfOrdered = getID(function)
			}
			w.node.Violations = append(w.node.Violations, found)
		}
	})
}

// checkIteratorLoop checks a loop over a function, or over the iterator that a function returns.
func (w *walker) checkIteratorLoop(loop *ast.RangeStmt) {
	call, isCall := ast.Unparen(loop.X).(*ast.CallExpr)
	index := yieldIndex
	if !isCall {
		call, index = &ast.CallExpr{Fun: loop.X}, 0
	}
	if function := w.findFunction(call); function != nil {
		w.checkIfIterated(getParameterLocation(getID(function), index), func() { w.checkMapLoop(loop) })
	}
}

// visitReturn links the function to the first parameter of a function literal that it returns.
func (w *walker) visitReturn(statement *ast.ReturnStmt) {
	for _, result := range statement.Results {
		if literal, isLiteral := result.(*ast.FuncLit); isLiteral {
			w.node.Writes = append(w.node.Writes, write{
				Location:  getIterationLocation(getParameterLocation(w.node.ID, yieldIndex)),
				IfWritten: getIterationLocation(getParameterLocation(w.getPositionID(literal.Pos()), 0)),
			})
		}
	}
}
