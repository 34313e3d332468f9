package buildinfo

// The bridge is the executable that opens data of format versions 2 to 4. See docs/upgrade.md.
const (
	BridgeName    = "reprise-format4"
	BridgePackage = "github.com/gendry-freight/reprise/cmd/" + BridgeName
	// BridgeCommit is the ancestor of this source tree that has BridgePackage.
	BridgeCommit = "2c1b5237651faaff8e61ec6d4f90a33037f4b676"
)
