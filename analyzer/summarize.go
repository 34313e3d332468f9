package analyzer

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"sync"

	"golang.org/x/tools/go/analysis"
)

// ignoreDirective, followed by a reason, suppresses its own line, or the next one if it stands alone.
const ignoreDirective = "//reprise:ignore"

var getRuleTables = sync.OnceValue(buildRuleTables)

type sourceLine struct {
	file string
	line int
}

// summarizer builds the summary of one package.
type summarizer struct {
	pass         *analysis.Pass
	info         *types.Info
	rules        *ruleTables
	summary      *summary
	ignoredLines map[sourceLine]bool
	// aliases maps parameters and local variables to the location that they refer to.
	aliases map[*types.Var]write
}

func summarizePackage(pass *analysis.Pass) *summary {
	s := &summarizer{
		pass: pass, info: pass.TypesInfo, rules: getRuleTables(), summary: &summary{},
		ignoredLines: map[sourceLine]bool{}, aliases: map[*types.Var]write{},
	}
	for _, file := range pass.Files {
		s.findIgnoredLines(file)
	}
	for _, file := range pass.Files {
		if strings.HasSuffix(s.getPosition(file).Filename, "_test.go") {
			continue
		}
		for _, declaration := range file.Decls {
			s.summarizeDeclaration(declaration)
		}
		ast.Inspect(file, func(syntax ast.Node) bool {
			if spec, isType := syntax.(*ast.TypeSpec); isType {
				s.summarizeType(spec)
			}
			return true
		})
	}
	return s.summary
}

func (s *summarizer) getPosition(syntax ast.Node) token.Position {
	return s.pass.Fset.PositionFor(syntax.Pos(), false)
}

func (s *summarizer) isIgnored(syntax ast.Node) bool {
	position := s.getPosition(syntax)
	return s.ignoredLines[sourceLine{position.Filename, position.Line}]
}

func (s *summarizer) findIgnoredLines(file *ast.File) {
	hasCode := map[int]bool{}
	ast.Inspect(file, func(syntax ast.Node) bool {
		if _, isComment := syntax.(*ast.CommentGroup); syntax == nil || isComment {
			return false
		}
		hasCode[s.getPosition(syntax).Line] = true
		return true
	})
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if comment.Text != ignoreDirective && !strings.HasPrefix(comment.Text, ignoreDirective+" ") {
				continue
			}
			position := s.getPosition(comment)
			if !hasCode[position.Line] {
				position.Line++
			}
			s.ignoredLines[sourceLine{position.Filename, position.Line}] = true
		}
	}
}

func (s *summarizer) addNode(id, name string, kind nodeKind) *node {
	n := &node{ID: id, Name: name, Kind: kind}
	s.summary.Nodes = append(s.summary.Nodes, n)
	return n
}

// getPositionID names something that has no unique name.
func (s *summarizer) getPositionID(position token.Pos) string {
	return s.pass.Fset.PositionFor(position, false).String()
}

func (s *summarizer) summarizeDeclaration(declaration ast.Decl) {
	switch declaration := declaration.(type) {
	case *ast.FuncDecl:
		function, _ := s.info.Defs[declaration.Name].(*types.Func)
		if function == nil || declaration.Body == nil || s.isIgnored(declaration) {
			return
		}
		n := s.addNode(getID(function), getDisplayName(function), kindFunction)
		if name := getLocalName(function); name == "init" {
			n.ID, n.Kind = s.getPositionID(declaration.Pos()), kindInit
		} else if name == "main" && s.pass.Pkg.Name() == "main" {
			n.Kind = kindMain
		}
		(&walker{summarizer: s, node: n, syntax: declaration}).walkFunction(function.Signature(), declaration.Body)
	case *ast.GenDecl:
		for _, spec := range declaration.Specs {
			if spec, isValue := spec.(*ast.ValueSpec); isValue && declaration.Tok == token.VAR && !s.isIgnored(spec) {
				s.summarizeVariables(spec)
			}
		}
	}
}

func (s *summarizer) summarizeVariables(spec *ast.ValueSpec) {
	for index, name := range spec.Names {
		variable := s.info.Defs[name]
		if variable == nil {
			continue
		}
		w := &walker{summarizer: s, node: s.addNode(getID(variable), getDisplayName(variable), kindVariable), syntax: spec}
		if len(spec.Values) > 0 {
			w.walkSyntax(spec.Values[min(index, len(spec.Values)-1)])
		}
	}
}

func getTypeID(named *types.Named) string { return "type " + getID(named.Obj()) }

func (s *summarizer) summarizeType(spec *ast.TypeSpec) {
	object := s.info.Defs[spec.Name]
	if object == nil {
		return
	}
	named, isNamed := object.Type().(*types.Named)
	if !isNamed || types.IsInterface(named) {
		return
	}
	w := &walker{summarizer: s, node: s.addNode(getTypeID(named), "type "+getDisplayName(object), kindType)}
	w.addTypeEdges(named.Underlying(), spec)
	var methods methodSet
	for selection := range types.NewMethodSet(types.NewPointer(named)).Methods() {
		if method := selection.Obj(); method.Pkg() != nil {
			methods.Names, methods.IDs = append(methods.Names, method.Name()), append(methods.IDs, getID(method))
			if slices.Contains(implicitMethods, method.Name()) {
				w.addEdge(spec, edge{Target: getID(method)})
			}
		}
	}
	s.summary.MethodSets = append(s.summary.MethodSets, methods)
}

// walker adds what one function body or initializer does to its node.
type walker struct {
	*summarizer
	node *node
	// syntax is the function or declaration, or nil for a value that another walker visits too. parent is
	// the walker of the enclosing function.
	syntax       ast.Node
	parent       *walker
	literalCount int
	// ancestors is the path from the body to the current syntax node, which it excludes.
	ancestors []ast.Node
	seenTypes map[types.Type]bool
	// hasProgramLiteral caches containsProgramLiteral.
	hasProgramLiteral *bool
}

func (w *walker) addEdge(syntax ast.Node, e edge) {
	e.Position = w.getPosition(syntax)
	if !w.isIgnored(syntax) {
		w.node.Edges = append(w.node.Edges, e)
	}
}

func (w *walker) addViolation(syntax ast.Node, format string, arguments ...any) {
	w.addFixableViolation(syntax, fmt.Sprintf(format, arguments...), nil)
}

func (w *walker) addFixableViolation(syntax ast.Node, message string, fix []Edit) {
	if !w.isIgnored(syntax) {
		w.node.Violations = append(w.node.Violations, violation{Position: w.getPosition(syntax), Message: message, Fix: fix})
	}
}

// addTypeEdges refers to the named types whose values a value of type t can contain.
func (w *walker) addTypeEdges(t types.Type, syntax ast.Node) {
	if t == nil || w.seenTypes[t] || w.isIgnored(syntax) {
		return
	}
	if w.seenTypes == nil {
		w.seenTypes = map[types.Type]bool{}
	}
	w.seenTypes[t] = true
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		if t.Obj().Pkg() != nil {
			w.addEdge(syntax, edge{Target: getTypeID(t)})
		}
		for argument := range t.TypeArgs().Types() {
			w.addTypeEdges(argument, syntax)
		}
	case *types.Struct:
		for field := range t.Fields() {
			w.addTypeEdges(field.Type(), syntax)
		}
	case *types.Map:
		w.addTypeEdges(t.Key(), syntax)
		w.addTypeEdges(t.Elem(), syntax)
	case interface{ Elem() types.Type }:
		w.addTypeEdges(t.Elem(), syntax)
	}
}

func (w *walker) walkFunction(signature *types.Signature, body *ast.BlockStmt) {
	if receiver := signature.Recv(); receiver != nil {
		w.aliases[receiver] = write{Location: getParameterLocation(w.node.ID, receiverIndex)}
	}
	for index := range signature.Params().Len() {
		parameter := signature.Params().At(index)
		w.aliases[parameter] = write{Location: getParameterLocation(w.node.ID, index)}
		if isTransaction(parameter.Type()) {
			w.node.Kind = kindProgram
		}
		w.addTypeEdges(parameter.Type(), body)
	}
	w.walkSyntax(body)
}
