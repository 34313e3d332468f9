package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// FindBridge returns the path of the bridge, which is beside the running executable or on PATH.
func FindBridge() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, name := range []string{filepath.Join(filepath.Dir(self), buildinfo.BridgeName), buildinfo.BridgeName} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the data is from an earlier release and needs %s, which is neither in %s nor on PATH; nothing has changed. "+
		"Release archives contain it, and 'make bridge' builds it in a checkout. After 'go install', run:\n  go install %s@%s",
		buildinfo.BridgeName, filepath.Dir(self), buildinfo.BridgePackage, buildinfo.BridgeCommit)
}

// ExportBackup has the bridge verify the states of a backup of format version 2, 3 or 4, deliver their chunks in flight,
// and write the file GetRowsPath for each group. diagnostics gets the list of damaged keys.
func ExportBackup(ctx context.Context, backupDirectory, outputDirectory string, diagnostics io.Writer) error {
	path, err := FindBridge()
	if err != nil {
		return err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, path, "export-backup", "--", backupDirectory, outputDirectory)
	command.Stderr = &output
	if err := childprocess.Run(command, nil); err != nil {
		return fmt.Errorf("%s: %w: %s", buildinfo.BridgeName, err, bytes.TrimPrefix(bytes.TrimSpace(output.Bytes()), []byte("reprise: ")))
	}
	_, err = output.WriteTo(diagnostics)
	return err
}

// GetRowsPath returns the path of the exportfile that ExportBackup writes for group.
func GetRowsPath(outputDirectory string, group int) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("group-%d.rows", group))
}
