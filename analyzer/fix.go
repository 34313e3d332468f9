package analyzer

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/format"
	"go/token"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Edit inserts Text at the byte Offset of a finding's file.
type Edit struct {
	Offset int
	Text   string
}

// ApplyFixes applies the Fix of each finding to its file, formats those files, and returns their sorted paths.
func ApplyFixes(findings []Finding) ([]string, error) {
	editsByPath := map[string][]Edit{}
	for _, finding := range findings {
		for _, edit := range finding.Fix {
			// Several fixes can add the same import.
			if edits := editsByPath[finding.Position.Filename]; !slices.Contains(edits, edit) {
				editsByPath[finding.Position.Filename] = append(edits, edit)
			}
		}
	}
	filePaths := slices.Sorted(maps.Keys(editsByPath))
	for _, filePath := range filePaths {
		if err := editFile(filePath, editsByPath[filePath]); err != nil {
			return nil, fmt.Errorf("fix %s: %w", filePath, err)
		}
	}
	return filePaths, nil
}

func editFile(filePath string, edits []Edit) error {
	source, err := os.ReadFile(filePath)
	if err != nil {
		return err
	}
	slices.SortStableFunc(edits, func(a, b Edit) int { return cmp.Compare(b.Offset, a.Offset) })
	for _, edit := range edits {
		source = slices.Insert(source, edit.Offset, []byte(edit.Text)...)
	}
	formatted, err := format.Source(source)
	if err != nil {
		return err
	}
	return os.WriteFile(filePath, formatted, 0o644)
}

// wrapInCalls returns the edits that pass expression to functions of one package, the outermost first. It returns nil
// in a downloaded module, and where another declaration has the package's name.
func (w *walker) wrapInCalls(expression ast.Expr, packagePath string, functionNames ...string) (edits []Edit) {
	if w.pass.Module != nil && w.pass.Module.Version != "" {
		return nil
	}
	file := w.pass.Files[slices.IndexFunc(w.pass.Files, func(file *ast.File) bool { return containsPosition(file, expression.Pos()) })]
	scope := w.info.Scopes[file].Innermost(expression.Pos())
	qualifier, isImported := path.Base(packagePath), false
	for _, spec := range file.Imports {
		if imported := w.info.PkgNameOf(spec); imported != nil && imported.Imported().Path() == packagePath {
			if _, visible := scope.LookupParent(imported.Name(), expression.Pos()); visible == imported {
				qualifier, isImported = imported.Name(), true
			}
		}
	}
	if !isImported {
		if _, conflicting := scope.LookupParent(qualifier, expression.Pos()); conflicting != nil {
			return nil
		}
		edits = append(edits, w.addImport(file, packagePath))
	}
	var prefix strings.Builder
	for _, name := range functionNames {
		fmt.Fprintf(&prefix, "%s.%s(", qualifier, name)
	}
	return append(edits,
		w.insertText(expression.Pos(), prefix.String()), w.insertText(expression.End(), strings.Repeat(")", len(functionNames))))
}

func (w *walker) addImport(file *ast.File, packagePath string) Edit {
	if first, isGeneral := file.Decls[0].(*ast.GenDecl); isGeneral && first.Tok == token.IMPORT && first.Lparen.IsValid() {
		if packagePath == sdkPath {
			return w.insertText(first.Rparen, "\n"+strconv.Quote(packagePath)+"\n")
		}
		return w.insertText(first.Lparen+1, "\n"+strconv.Quote(packagePath)+";")
	}
	return w.insertText(file.Name.End(), "\n\nimport "+strconv.Quote(packagePath))
}

func (w *walker) insertText(position token.Pos, text string) Edit {
	return Edit{Offset: w.pass.Fset.PositionFor(position, false).Offset, Text: text}
}
