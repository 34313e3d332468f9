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

// FindBridge returns the path of bridge, which is beside the running executable or on PATH.
func FindBridge(bridge buildinfo.Bridge) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, name := range []string{filepath.Join(filepath.Dir(self), bridge.Name), bridge.Name} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the data is from an earlier release and needs %s, which is neither in %s nor on PATH; nothing has changed. "+
		"Release archives contain it, and 'make bridge' builds it in a checkout. After 'go install', run:\n  go install %s@%s",
		bridge.Name, filepath.Dir(self), bridge.GetPackagePath(), bridge.Commit)
}

// ExportBackup has a bridge verify the states of a backup of an earlier formatVersion, deliver their chunks in flight,
// and write the file GetRowsPath for each group. diagnostics gets the list of damaged keys.
func ExportBackup(ctx context.Context, formatVersion uint32, backupDirectory, outputDirectory string, diagnostics io.Writer) error {
	return runBridge(ctx, buildinfo.GetBridge(formatVersion), nil, diagnostics, "export-backup", "--", backupDirectory, outputDirectory)
}

// ExportArchive is ExportBackup for the cut of an archive, which request describes in JSON. The history blocks in the rows of
// a group follow those of its snapshot.
func ExportArchive(ctx context.Context, formatVersion uint32, request []byte, outputDirectory string) error {
	return runBridge(ctx, buildinfo.GetBridge(formatVersion), request, io.Discard, "export-archive", "--", outputDirectory)
}

func runBridge(ctx context.Context, bridge buildinfo.Bridge, input []byte, diagnostics io.Writer, arguments ...string) error {
	path, err := FindBridge(bridge)
	if err != nil {
		return err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &output
	if err := childprocess.Run(command, nil); err != nil {
		return fmt.Errorf("%s: %w: %s", bridge.Name, err, bytes.TrimPrefix(bytes.TrimSpace(output.Bytes()), []byte("reprise: ")))
	}
	_, err = output.WriteTo(diagnostics)
	return err
}

// GetRowsPath returns the path of the exportfile that an export writes for group.
func GetRowsPath(outputDirectory string, group int) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("group-%d.rows", group))
}
