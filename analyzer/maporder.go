package analyzer

import (
	"go/ast"
	"go/types"
)

// This file has one rule: a program iterates over a Go map only in sorted order. What the loop does is irrelevant.

func (w *walker) checkMapLoop(loop *ast.RangeStmt, mapType *types.Map) {
	if isSortable(mapType.Key()) {
		w.addFixableViolation(loop, "the loop "+iteratesMapOrder, w.wrapInCalls(loop.X, sdkPath, "SortByKey"))
	} else {
		w.addViolation(loop, "the loop %s", iteratesUnorderedKeys)
	}
}

// checkMapIterator checks a reference to maps.Keys, maps.Values or maps.All. call is nil if the function is not called.
func (w *walker) checkMapIterator(identifier *ast.Ident, function *types.Func, call *ast.CallExpr) {
	var fix []Edit
	if call != nil && function.Name() != "All" {
		switch consumer := w.findCalleeID(w.findParent(call)); {
		case consumer == "slices.Sorted":
			return
		case isSortable(findNamed(w.info.TypeOf(call)).TypeArgs().At(0)):
			fix = w.wrapInCalls(call, "slices", "Values", "Sorted")
		case function.Name() == "Keys" && (consumer == "slices.SortedFunc" || consumer == "slices.SortedStableFunc"):
			// Ties keep the order of the map, so a comparison function suffices only for keys that have no other order.
			return
		}
	}
	w.addFixableViolation(identifier, getDisplayName(function)+" "+iteratesMapOrder, fix)
}

// findParent returns the syntax that directly contains one of the current ancestors, or nil.
func (w *walker) findParent(ancestor ast.Node) ast.Node {
	for index, candidate := range w.ancestors[1:] {
		if candidate == ancestor {
			return w.ancestors[index]
		}
	}
	return nil
}

// isSortable reports whether < is a total order of t.
func isSortable(t types.Type) bool {
	basic, isBasic := getCoreType(t).(*types.Basic)
	return isBasic && basic.Info()&(types.IsInteger|types.IsString) != 0
}
