package buildinfo

// Bridge is an earlier release with an exporter. It opens the data of earlier format versions. See docs/upgrade.md.
type Bridge struct {
	// FormatVersion is the highest version that the bridge opens.
	FormatVersion uint32
	Name          string
	// Commit is the ancestor of this source tree that has the bridge's package.
	Commit string
	// SuccessorVariable names the executable that the bridge runs for the conversion, and that replaces it after the commit.
	SuccessorVariable string
}

var (
	// Bridge4 opens the format versions 2 to 4.
	Bridge4 = Bridge{4, "reprise-format4", "cb5f689a2594267be17df9db6130767b91cb5c05", "REPRISE_SUCCESSOR"}
	// Bridge5 opens format version 5.
	Bridge5 = Bridge{5, "reprise-format5", "8b166ddcc8fab449934fc4acdd128c69a4706c11", "REPRISE_FORMAT5_SUCCESSOR"}
	// Bridges has all of them.
	Bridges = []Bridge{Bridge4, Bridge5}
)

// GetBridge returns the bridge for an earlier formatVersion.
func GetBridge(formatVersion uint32) Bridge {
	if formatVersion <= Bridge4.FormatVersion {
		return Bridge4
	}
	return Bridge5
}

// GetPackagePath returns the import path of the bridge's main package.
func (b Bridge) GetPackagePath() string { return "github.com/gendry-freight/reprise/cmd/" + b.Name }
