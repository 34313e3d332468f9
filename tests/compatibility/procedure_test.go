package compatibility

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

// This file has the steps of "Earlier releases" in docs/upgrade.md.

const (
	// firstSupportedSDK is the format version of the first release whose executables still run.
	firstSupportedSDK        = 5
	firstVersionWithFetchIDs = 4
)

// runBridge requires that a command of the bridge beside the workspace's reprise succeeds.
func (w *workspace) runBridge(arguments ...string) {
	w.Helper()
	executable, err := filepath.EvalSymlinks(w.getPath("reprise"))
	w.requireNoError(err)
	command := w.newCommand(arguments...)
	command.Path = filepath.Join(filepath.Dir(executable), buildinfo.Bridge6.Name)
	if output, err := command.CombinedOutput(); err != nil {
		w.Fatalf("%s %q: %v\n%s", buildinfo.Bridge6.Name, arguments, err, output)
	}
}

// requireRefusal requires that a command of reprise fails with expectedText.
func (w *workspace) requireRefusal(expectedText string, arguments ...string) {
	w.Helper()
	if output, err := w.newCommand(arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		w.Fatalf("reprise %q ends with %v, expected a refusal with %q:\n%s", arguments, err, expectedText, output)
	}
}

// runOnStoredData runs a command on a backup or an archive of formatVersion. Only the bridge takes one before the previous version.
func (w *workspace) runOnStoredData(formatVersion uint32, arguments ...string) {
	w.Helper()
	if formatVersion >= formatversion.Previous {
		w.runReprise(arguments...)
		return
	}
	w.requireRefusal("run this command with "+buildinfo.Bridge6.Name, arguments...)
	w.runBridge(arguments...)
}

// raiseToPreviousFormat converts data directories of an earlier formatVersion.
func (c *runningCluster) raiseToPreviousFormat(formatVersion uint32) {
	c.Helper()
	if formatVersion < formatversion.Previous {
		c.requireRefusal("run 'reprise-format6 cluster upgrade --to 6' first", append(slices.Clone(upgradeArguments), c.getAddressFlag())...)
		c.runBridge("cluster", "upgrade", "--to=6", c.getAddressFlag())
	}
}

func (c *runningCluster) requireRefusalOfEarlierSDK() {
	c.Helper()
	c.requireRefusal("--migrate --unchanged-types", append(slices.Clone(upgradeArguments), c.getAddressFlag())...)
}

// migrateToRebuilds moves the transactions of an unsupported SDK to rebuilds, and keeps the paused ones paused.
func (c *scriptCluster) migrateToRebuilds() {
	c.Helper()
	if c.recording.FormatVersion >= firstSupportedSDK {
		return
	}
	c.requireRefusalOfEarlierSDK()
	rebuilt, err := c.client.Deploy(c.ctx, (&workspace{T: c.T, directory: c.recording.directory}).readFile(pausedScriptName+rebuildSuffix))
	c.requireNoError(err)
	c.runBridge("deployment", "pause", rebuilt.ID, c.getAddressFlag())
	c.runBridge("deployment", "migrate", rebuilt.ID, "--unchanged-types", c.getAddressFlag())
	c.runBridge("deploy", c.recording.getPath(scriptName+rebuildSuffix), "--migrate", "--unchanged-types", c.getAddressFlag())
	c.rebuiltPausedDeployment = rebuilt.ID
	if c.recording.FormatVersion < firstVersionWithFetchIDs {
		c.forgetKeysOfLaterTransactions()
	}
}

// forgetKeysOfLaterTransactions follows a migration to an SDK that derives the idempotency keys of new transactions differently.
func (c *scriptCluster) forgetKeysOfLaterTransactions() {
	for body, request := range c.bank.copyRequests() {
		if request.IsProcessed {
			continue
		}
		found, err := c.client.Lookup(c.ctx, strings.Fields(body)[0])
		c.requireNoError(err)
		if found[0].Status == client.StatusNotFound {
			c.bank.mutex.Lock()
			delete(c.bank.requests, body)
			c.bank.mutex.Unlock()
		}
	}
}
