package analyzer

import (
	"go/ast"
	"go/token"
	"go/types"
)

func containsPosition(syntax ast.Node, position token.Pos) bool {
	return syntax != nil && syntax.Pos() <= position && position < syntax.End()
}

// findOwner returns the function of a local variable if the current function captures it through a
// literal with a *reprise.Tx parameter. Such a variable may be shared by all transactions.
func (w *walker) findOwner(variable *types.Var) *walker {
	crossesProgram := false
	for ; w != nil; w = w.parent {
		if containsPosition(w.syntax, variable.Pos()) {
			if crossesProgram {
				return w
			}
			break
		}
		crossesProgram = crossesProgram || w.node.Kind == kindProgram
	}
	return nil
}

func isReference(t types.Type) bool {
	switch getCoreType(t).(type) {
	case *types.Pointer, *types.Map, *types.Slice:
		return true
	}
	return false
}

// findRoot returns the variable that expression is a part of, or nil. isIndirect reports whether the part
// is reached through a pointer, map or slice.
func (w *walker) findRoot(expression ast.Expr) (root *types.Var, isIndirect bool) {
	for {
		switch part := expression.(type) {
		case *ast.Ident:
			root, _ = w.info.ObjectOf(part).(*types.Var)
			return root, isIndirect
		case *ast.ParenExpr:
			expression = part.X
			continue
		case *ast.UnaryExpr:
			if part.Op != token.AND {
				return nil, false
			}
			expression = part.X
			continue
		case *ast.SelectorExpr:
			if w.info.Selections[part] == nil {
				expression = part.Sel // A qualified identifier.
				continue
			}
			expression = part.X
		case *ast.IndexExpr:
			expression = part.X
		case *ast.SliceExpr:
			expression = part.X
		case *ast.StarExpr:
			expression = part.X
		default:
			return nil, false
		}
		isIndirect = isIndirect || isReference(w.info.TypeOf(expression))
	}
}

// findLocation returns the location that contains expression or, with isReferent, what it refers to.
func (w *walker) findLocation(expression ast.Expr, isReferent bool) (location write, found bool) {
	root, isIndirect := w.findRoot(expression)
	if root == nil {
		return write{}, false
	}
	if isPackageLevel(root) {
		return write{Location: getID(root), Name: getDisplayName(root)}, true
	}
	if owner := w.findOwner(root); owner != nil {
		return write{Location: w.getPositionID(root.Pos()), Name: root.Name(), Owner: owner.node.ID}, true
	}
	location, found = w.aliases[root]
	if unary, isUnary := expression.(*ast.UnaryExpr); isUnary && unary.Op == token.AND {
		isReferent = false
	}
	return location, found && (isIndirect || (isReferent && isReference(w.info.TypeOf(expression))))
}

// addWrite records a write to the location of expression, if it has one. ifWritten is as in write.IfWritten.
func (w *walker) addWrite(expression ast.Expr, isReferent bool, ifWritten string) {
	if location, found := w.findLocation(expression, isReferent); found && !w.isIgnored(expression) {
		location.IfWritten, location.Position = ifWritten, w.getPosition(expression)
		w.node.Writes = append(w.node.Writes, location)
	}
}

// updateAlias follows assignments in source order, which is exact for straight-line code.
func (w *walker) updateAlias(target *ast.Ident, value ast.Expr) {
	variable, isVariable := w.info.ObjectOf(target).(*types.Var)
	if !isVariable || w.syntax == nil {
		return
	}
	// A copy of a struct shares what its fields refer to.
	_, isStruct := variable.Type().Underlying().(*types.Struct)
	if location, found := w.findLocation(value, true); found && (isStruct || isReference(variable.Type())) {
		w.aliases[variable] = location
	} else {
		delete(w.aliases, variable)
	}
}

func (w *walker) visitAssignment(targets, values []ast.Expr) {
	for index, target := range targets {
		value := values[min(index, len(values)-1)]
		w.addWrite(target, false, "")
		switch target := target.(type) {
		case *ast.SelectorExpr:
			if root, isIndirect := w.findRoot(target); root != nil && !isIndirect && isReference(w.info.TypeOf(target)) {
				delete(w.aliases, root) // A copy of a struct gets its own referent. Its other fields are no longer followed.
			}
			if field, isVariable := w.info.Uses[target.Sel].(*types.Var); isVariable && field.IsField() {
				w.addFieldValue(field, value)
			}
		case *ast.Ident:
			w.updateAlias(target, value)
			// A program may capture a variable of the function that declares it.
			if variable, isVariable := w.info.ObjectOf(target).(*types.Var); isVariable && !isPackageLevel(variable) && w.containsProgramLiteral() {
				w.addValue(w.getPositionID(variable.Pos()), "variable "+variable.Name(), value)
			}
		}
	}
}

func (w *walker) containsProgramLiteral() bool {
	if w.syntax == nil {
		return false
	}
	if w.hasProgramLiteral == nil {
		w.hasProgramLiteral = new(false)
		for syntax := range ast.Preorder(w.syntax) {
			if literal, isLiteral := syntax.(*ast.FuncLit); isLiteral && syntax != w.syntax {
				for parameter := range w.info.TypeOf(literal).(*types.Signature).Params().Variables() {
					*w.hasProgramLiteral = *w.hasProgramLiteral || isTransaction(parameter.Type())
				}
			}
		}
	}
	return *w.hasProgramLiteral
}

func (w *walker) visitStructLiteral(literal *ast.CompositeLit) {
	literalType := w.info.TypeOf(literal).Underlying()
	if pointer, isPointer := literalType.(*types.Pointer); isPointer {
		literalType = pointer.Elem().Underlying()
	}
	structure, isStruct := literalType.(*types.Struct)
	if !isStruct {
		return
	}
	for index, element := range literal.Elts {
		if pair, isPair := element.(*ast.KeyValueExpr); isPair {
			w.addFieldValue(w.info.Uses[pair.Key.(*ast.Ident)].(*types.Var), pair.Value)
		} else {
			w.addFieldValue(structure.Field(index), element)
		}
	}
}

func holdsFunction(t types.Type) bool {
	_, isFunction := t.Underlying().(*types.Signature)
	return isFunction
}

// getFieldID does not tell apart the fields of one package that have the same name and type.
func getFieldID(field *types.Var) string {
	return "field " + getID(field) + " " + field.Origin().Type().String()
}

// addFieldValue makes every use of a field of function type reach each value that the field is ever given.
func (w *walker) addFieldValue(field *types.Var, value ast.Expr) {
	if holdsFunction(field.Type()) && w.syntax != nil {
		w.addValue(getFieldID(field), "field "+field.Name(), value)
	}
}

func (w *walker) addValue(id, name string, value ast.Expr) {
	(&walker{summarizer: w.summarizer, node: w.addNode(id, name, kindVariable)}).walkSyntax(value)
}
