package buildinfo

// Bridge is an earlier release with an exporter. It opens the data of earlier format versions. See docs/upgrade.md.
type Bridge struct {
	Name string
	// Commit is the ancestor of this source tree that has the bridge's package.
	Commit string
}

var (
	// Bridge4 opens the format versions 2 to 4 for Bridge6.
	Bridge4 = Bridge{"reprise-format4", "cb5f689a2594267be17df9db6130767b91cb5c05"}
	// Bridge5 opens format version 5 for Bridge6.
	Bridge5 = Bridge{"reprise-format5", "8b166ddcc8fab449934fc4acdd128c69a4706c11"}
	// Bridge6 opens format version 6. It is the only one that this release runs.
	Bridge6 = Bridge{"reprise-format6", "cac9a870e0f476ce3e135430a0c4ac71e64ac2ed"}
	// Bridges has all of them.
	Bridges = []Bridge{Bridge4, Bridge5, Bridge6}
)

// BridgeSuccessorVariable names the executable that Bridge6 runs for the conversion, and that serves after the commit.
const BridgeSuccessorVariable = "REPRISE_FORMAT6_SUCCESSOR"

// GetPackagePath returns the import path of the bridge's main package.
func (b Bridge) GetPackagePath() string { return "github.com/gendry-freight/reprise/cmd/" + b.Name }
