package buildinfo

// The bridge is the executable that opens data of format versions 2 to 4. See docs/upgrade.md.
const (
	BridgeName    = "reprise-format4"
	BridgePackage = "github.com/gendry-freight/reprise/cmd/" + BridgeName
	// BridgeCommit is the ancestor of this source tree that has BridgePackage.
	BridgeCommit = "965f4b93542ed67f928ca45bdadf3aa9b468c61f"
)
