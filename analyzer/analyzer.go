// Package analyzer finds nondeterminism in Reprise programs. `reprise vet` runs it, and any go/analysis
// driver can. docs/testing.md lists the checks.
//
// Every function with a *reprise.Tx parameter is program code, and so is every method that the SDK calls
// to decode or validate a value. Each package is summarized as a graph of references (summarize.go), which
// is exported as a fact. The findings are the violations that program code reaches in the union of those
// graphs (solve.go). The standard library and the SDK are described by tables instead (rules.go).
//
// Program code reaches functions in any package, closures, generic code, implementations of the interfaces that it calls,
// function-typed fields, and the initializers of the variables that it reads. Test files are not program code. The analysis
// assumes that the function passed to slices.SortedFunc orders all distinct keys. With a warm build cache it takes 0.3 s on
// the tutorial's program (time reprise vet, shared 32-core AMD EPYC).
package analyzer

import (
	"fmt"
	"go/token"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/tools/go/analysis"
)

// Analyzer reports nondeterminism that is reachable from a program. Its result is a []Finding for the
// package and its dependencies; its diagnostics omit what a dependency has already reported.
var Analyzer = &analysis.Analyzer{
	Name:       "reprise",
	Doc:        "find clocks, random sources, I/O, native concurrency, map order and mutable global variables in Reprise programs",
	Run:        runPass,
	FactTypes:  []analysis.Fact{(*summary)(nil)},
	ResultType: reflect.TypeFor[[]Finding](),
}

// Finding is one source of nondeterminism.
type Finding struct {
	Position token.Position
	Message  string
	// Path is the shortest chain of calls from a program, which is first, to Position.
	Path []Call
	// Fix, unless it is empty, changes the file of Position so that the finding disappears. See ApplyFixes.
	Fix []Edit
	// IsSuggestion is set for advice that does not concern determinism. It is no diagnostic.
	IsSuggestion bool
}

// Call is an element of a call path.
type Call struct {
	// Name is a function, or a variable or type through which a function is reached.
	Name string
	// Position is where it refers to the next element.
	Position token.Position
}

// FormatPath returns the names of the call path.
func (f Finding) FormatPath() string {
	var names []string
	for _, call := range f.Path {
		names = append(names, call.Name)
	}
	return strings.Join(names, " -> ")
}

func (f Finding) getKey() string { return fmt.Sprint(f.Position, f.Message) }

func runPass(pass *analysis.Pass) (any, error) {
	modulePath := ""
	if pass.Module != nil {
		modulePath = pass.Module.Path
	}
	if isExempt(pass.Pkg.Path(), modulePath) {
		return []Finding(nil), nil
	}
	own := summarizePackage(pass)
	summaries := []*summary{own}
	for _, fact := range pass.AllPackageFacts() {
		summaries = append(summaries, fact.Fact.(*summary))
	}
	findings := findViolations(summaries)
	for _, finding := range findings {
		key := finding.getKey()
		if !finding.IsSuggestion && !slices.ContainsFunc(summaries[1:], func(other *summary) bool { return slices.Contains(other.Reported, key) }) {
			reportFinding(pass, finding)
		}
		own.Reported = append(own.Reported, key)
	}
	pass.ExportPackageFact(own)
	return findings, nil
}

// reportFinding attaches a finding to the last position of its path that is in this package.
func reportFinding(pass *analysis.Pass, finding Finding) {
	message := fmt.Sprintf("%s (%s)", finding.Message, finding.FormatPath())
	for _, call := range slices.Backward(finding.Path) {
		for _, file := range pass.Files {
			if source := pass.Fset.File(file.Pos()); source.Name() == call.Position.Filename {
				diagnostic := analysis.Diagnostic{Pos: source.Pos(call.Position.Offset), Message: message}
				if call.Position != finding.Position {
					diagnostic.Message = fmt.Sprintf("%v: %s", finding.Position, message)
				} else if len(finding.Fix) > 0 {
					diagnostic.SuggestedFixes = []analysis.SuggestedFix{convertFix(source, finding.Fix)}
				}
				pass.Report(diagnostic)
				return
			}
		}
	}
	pass.Reportf(pass.Files[0].Package, "%v: %s", finding.Position, message)
}

func convertFix(source *token.File, edits []Edit) analysis.SuggestedFix {
	fix := analysis.SuggestedFix{Message: "Iterate in sorted order"}
	for _, edit := range edits {
		position := source.Pos(edit.Offset)
		fix.TextEdits = append(fix.TextEdits, analysis.TextEdit{Pos: position, End: position, NewText: []byte(edit.Text)})
	}
	return fix
}
