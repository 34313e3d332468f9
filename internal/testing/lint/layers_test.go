package lint

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/tools/go/packages"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const maxInternalDirectories = 14

// layers has the allowed imports of all files but tests. A package may import its own layer, the layers on the right,
// and all that those may import. A row can name only earlier rows, so the layers have no cycle.
//
// Paths omit "internal/". A package belongs to the row of its nearest directory; DIRECTORY/* has the subdirectories.
var layers = []struct{ name, imports string }{
	{"abortcode", ""},
	{"analyzer", ""},
	{"api", ""},

	// The core, which knows neither api nor rpc.
	{"format", ""},
	{"platform", "format"},
	{"topology", "platform"},
	{"consensus", "platform"},
	{"program", "platform abortcode analyzer"},
	{"replica/*", "topology consensus program"},
	// The engine's roles do not import each other. Only participant joins those of a key's owner.
	{"replica/engine/tables", "replica/*"},
	{"replica/engine/progress", "replica/engine/tables"},
	{"replica/engine/core", "replica/engine/progress"},
	{"replica/engine/timers", "replica/engine/core"},
	{"replica/engine/tasks", "replica/engine/core"},
	{"replica/engine/catalog", "replica/engine/core"},
	{"replica/engine/accounts", "replica/engine/core"},
	{"replica/engine/exchange", "replica/engine/timers replica/engine/tasks"},
	{"replica/engine/restoration", "replica/engine/catalog"},
	{"replica/engine/holds", "replica/engine/exchange replica/engine/accounts"},
	{"replica/engine/intents", "replica/engine/exchange replica/engine/accounts"},
	{"replica/engine/counter", "replica/engine/holds replica/engine/intents"},
	{"replica/engine/lock", "replica/engine/holds"},
	{"replica/engine/channel", "replica/engine/holds"},
	{"replica/engine/children", "replica/engine/holds replica/engine/catalog"},
	{"replica/engine/participant", "replica/engine/counter replica/engine/lock replica/engine/channel replica/engine/children"},
	{"replica/engine/home", "replica/engine/holds replica/engine/intents replica/engine/restoration"},
	{"replica/engine", "replica/engine/home replica/engine/participant"},
	{"replica/read", "replica/engine"},
	{"replica/stateview", "replica/engine"},
	{"replica/phases", "replica/stateview"},
	{"replica/attestation", "replica/phases"},
	{"replica/leader/*", "replica/attestation"},
	{"replica/leader/proposals", "replica/leader/*"},
	{"replica/leader/fetches", "replica/leader/proposals"},
	{"replica/leader/intents", "replica/leader/proposals"},
	{"replica/leader/streams", "replica/leader/proposals"},
	{"replica/leader/steps", "replica/leader/streams"},
	{"replica/leader/admission", "replica/leader/steps"},
	{"replica/leader", "replica/read replica/leader/admission replica/leader/fetches replica/leader/intents"},
	{"replica", "replica/leader"},

	// The API and the process. The client runs backups and inspections itself.
	{"rpc", "api platform"},
	{"auth", "rpc topology"},
	{"admin/backup", "rpc topology"},
	{"admin/inspection", "rpc"},
	{"admin/upgrade", "rpc"},
	{"admin/reconcile", "rpc"},
	{"admin/confirmation", "rpc"},
	{"admin/restore", "admin/upgrade admin/backup admin/reconcile replica"},
	{"node", "auth admin/confirmation admin/inspection admin/restore"},
	{"client", "auth admin/backup admin/confirmation admin/inspection admin/reconcile admin/upgrade"},
	{"admin", "client replica/engine"},

	// The SDK.
	{sdkLayer, "program"},
	{"examples", sdkLayer},
	{"examples/recipes/webhook", "client"},
	{"reprisetest", sdkLayer + " rpc replica/engine"},

	// Commands. Those of reprise that use localcluster are `dev` and `restore dev`.
	{"localcluster", "auth"},
	{"freight", "localcluster admin examples"},
	{"distribution", "format"},
	{"cmd/internal", "format"},
	{"cmd/reprise", "cmd/internal node admin localcluster"},
	{"cmd/freight", "cmd/internal freight"},

	// Test infrastructure.
	{"format/payload/payloadtest", sdkLayer},
	{"program/execution/executiontest", "program"},
	{"testing", "node examples"},
	{"testing/postgrestest", "testing localcluster"},
	{"node/server/servertest", "testing"},
	{"testing/nginxtest", "testing localcluster"},
	{"tests", "testing client"},
}

// sdkLayer names the package in the module's root directory.
const sdkLayer = "reprise"

func TestImportsFollowTheLayers(t *testing.T) {
	imports := map[string][]string{}
	config := &packages.Config{Mode: packages.NeedName | packages.NeedImports}
	for _, p := range loadPackages(t, config, modulePath+"/...") {
		var names []string
		for importPath := range p.Imports {
			if strings.HasPrefix(importPath+"/", modulePath+"/") {
				names = append(names, shortenPath(importPath))
			}
		}
		imports[shortenPath(p.PkgPath)] = names
	}
	requireViolations(t, findForbiddenImports(t, imports))
}

func TestForbiddenImportsAreFound(t *testing.T) {
	for _, violation := range []string{
		"format/wire imports platform", "platform/disk imports topology", "consensus imports replica/fifo",
		"program/worker imports consensus", "replica imports node/server", "replica imports api/reprisev1",
		"replica/leader imports rpc/validation", "replica/engine imports replica/leader",
		"replica/engine/home imports replica/engine/participant", "replica/engine/lock imports replica/engine/channel",
		"replica/engine imports replica/read", "replica/engine imports replica/attestation",
		"replica/read imports replica/leader", "replica/leader imports replica", "replica/history imports replica",
		"admin/backup imports client", "client imports admin/audit", "node imports localcluster",
		"node imports node/server/servertest", "cmd/reprise imports freight/trace",
		"cmd/freight imports testing/testkit",
	} {
		importer, imported, _ := strings.Cut(violation, " imports ")
		requireViolations(t, findForbiddenImports(t, map[string][]string{importer: {imported}}), violation)
	}
	requireViolations(t, findForbiddenImports(t, map[string][]string{"unlisted": nil}), "unlisted has no row")
}

func TestInternalHasFewDirectories(t *testing.T) {
	testkit.RequireNoError(t, checkDirectoryCount(os.DirFS("../..")))
}

func TestExcessDirectoryIsFound(t *testing.T) {
	directory := fstest.MapFS{"doc.go": {}}
	for index := range maxInternalDirectories + 1 {
		testkit.RequireNoError(t, checkDirectoryCount(directory))
		directory[fmt.Sprintf("layer%d/doc.go", index)] = &fstest.MapFile{}
	}
	if checkDirectoryCount(directory) == nil {
		t.Errorf("%d directories are accepted, expected an error", maxInternalDirectories+1)
	}
}

func checkDirectoryCount(internal fs.FS) error {
	entries, err := fs.ReadDir(internal, ".")
	directoryCount := len(slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !entry.IsDir() }))
	if directoryCount > maxInternalDirectories {
		return fmt.Errorf("internal/ has %d directories, expected at most %d", directoryCount, maxInternalDirectories)
	}
	return err
}

// findForbiddenImports checks imports, which maps each package to those that it imports, as shortened paths.
func findForbiddenImports(t *testing.T, imports map[string][]string) (violations []string) {
	allowed := expandLayers(t)
	for _, importer := range slices.Sorted(maps.Keys(imports)) {
		layer := allowed.findLayer(importer)
		if layer == "" {
			violations = append(violations, importer+" has no row in layers")
		}
		for _, imported := range imports[importer] {
			if !allowed[layer][allowed.findLayer(imported)] {
				violations = append(violations, importer+" imports "+imported)
			}
		}
	}
	return violations
}

// allowedImports maps each layer to the set of all layers that it may import.
type allowedImports map[string]map[string]bool

func expandLayers(t *testing.T) allowedImports {
	allowed := allowedImports{}
	for _, layer := range layers {
		allowed[layer.name] = map[string]bool{layer.name: true}
		for imported := range strings.FieldsSeq(layer.imports) {
			if allowed[imported] == nil {
				t.Fatalf("the layer %s names %s, which is not an earlier row", layer.name, imported)
			}
			maps.Copy(allowed[layer.name], allowed[imported])
		}
	}
	return allowed
}

// findLayer returns "" if no layer contains packagePath.
func (a allowedImports) findLayer(packagePath string) string {
	for directory := packagePath; directory != "."; directory = path.Dir(directory) {
		for _, name := range []string{directory, path.Dir(directory) + "/*"} {
			if a[name] != nil {
				return name
			}
		}
	}
	return ""
}

func shortenPath(importPath string) string {
	if importPath == modulePath {
		return sdkLayer
	}
	return strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath+"/"), "internal/")
}
