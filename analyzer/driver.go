package analyzer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/tools/go/analysis"
	"golang.org/x/tools/go/analysis/checker"
	"golang.org/x/tools/go/packages"
)

// CheckPackages runs Analyzer on the packages that match patterns, and on their dependencies. It sets the
// Mode of config. Unlike a general driver, it parses neither the standard library nor the SDK.
func CheckPackages(config packages.Config, patterns ...string) ([]Finding, error) {
	config.Mode = packages.NeedName | packages.NeedImports | packages.NeedDeps | packages.NeedModule
	roots, err := loadPackages(&config, patterns)
	if err != nil {
		return nil, err
	}
	if len(roots) == 0 {
		return nil, fmt.Errorf("no package matches %q", patterns)
	}
	isAnalyzed := map[string]bool{}
	packages.Visit(roots, func(p *packages.Package) bool {
		modulePath := ""
		if p.Module != nil {
			modulePath = p.Module.Path
		}
		if !isExempt(p.PkgPath, modulePath) {
			isAnalyzed[p.PkgPath] = true
		}
		return isAnalyzed[p.PkgPath]
	}, nil)
	if len(isAnalyzed) == 0 {
		return nil, nil
	}

	config.Mode = packages.LoadSyntax | packages.NeedModule
	analyzed, err := loadPackages(&config, slices.Sorted(maps.Keys(isAnalyzed)))
	if err != nil {
		return nil, err
	}
	for _, p := range analyzed {
		maps.DeleteFunc(p.Imports, func(_ string, imported *packages.Package) bool { return !isAnalyzed[imported.PkgPath] })
	}
	actions, err := checker.Analyze([]*analysis.Analyzer{Analyzer}, analyzed, nil)
	if err != nil {
		return nil, err
	}
	// An importer knows more of the call path than the package that contains the finding.
	findings := map[string]Finding{}
	for action := range actions.All() {
		if action.Err != nil {
			return nil, action.Err
		}
		for _, finding := range action.Result.([]Finding) {
			findings[finding.getKey()] = finding
		}
	}
	return slices.SortedFunc(maps.Values(findings), compareFindings), nil
}

func loadPackages(config *packages.Config, patterns []string) ([]*packages.Package, error) {
	loaded, err := packages.Load(config, patterns...)
	if err != nil {
		return nil, err
	}
	var errs []error
	for p := range packages.Postorder(loaded) {
		for _, err := range p.Errors {
			// The compiler's output repeats the errors of the type checker.
			if err.Kind != packages.ListError || len(p.TypeErrors) == 0 {
				errs = append(errs, err)
			}
		}
	}
	return loaded, errors.Join(errs...)
}
