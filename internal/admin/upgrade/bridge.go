package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// FindBridge returns the path of the bridge, which is beside the running executable or on PATH.
func FindBridge() (string, error) {
	bridge := buildinfo.Bridge6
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

// ExportBackup has the bridge verify the states of a backup of the previous format version, deliver their chunks in flight,
// and write the file GetRowsPath for each group.
func ExportBackup(ctx context.Context, backupDirectory, outputDirectory string) error {
	return runBridge(ctx, nil, "export-backup", "--", backupDirectory, outputDirectory)
}

// ExportArchive is ExportBackup for the cut of an archive, which request describes in JSON. The history blocks in the rows of
// a group follow those of its snapshot.
func ExportArchive(ctx context.Context, request []byte, outputDirectory string) error {
	return runBridge(ctx, request, "export-archive", "--", outputDirectory)
}

func runBridge(ctx context.Context, input []byte, arguments ...string) error {
	path, err := FindBridge()
	if err != nil {
		return err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &output
	if err := childprocess.Run(command, nil); err != nil {
		return fmt.Errorf("%s: %w: %s", buildinfo.Bridge6.Name, err, bytes.TrimPrefix(bytes.TrimSpace(output.Bytes()), []byte("reprise: ")))
	}
	return nil
}

// GetRowsPath returns the path of the exportfile that an export writes for group.
func GetRowsPath(outputDirectory string, group int) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("group-%d.rows", group))
}
