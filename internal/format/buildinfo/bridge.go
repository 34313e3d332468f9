package buildinfo

// The bridge is the executable that opens data of format versions 2 to 4. See docs/upgrade.md.
const (
	BridgeName    = "reprise-format4"
	BridgePackage = "github.com/gendry-freight/reprise/cmd/" + BridgeName
	// BridgeCommit is the ancestor of this source tree that has BridgePackage.
	BridgeCommit = "9ddd894c3c969d955a291a56c0cda4d0b89bceb1"
)
