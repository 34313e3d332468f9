package cluster

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
)

// The paths in a node's directory. The data directory is one level below a possible mount point.
const (
	diskDirectory    = "disk"
	dataDirectory    = "disk/data"
	ballastFile      = "disk/ballast"
	backupDirectory  = "backup"
	runtimeDirectory = "runtime"
	topologyFile     = "topology.toml"
	logFile          = "node.log"
)

// Except for FillDisk and FreeDisk, the methods in this file require that the node is not running.

func (n *Node) formatDisk(clusterBackupDirectory string) error {
	if clusterBackupDirectory == "" {
		return n.runCommand("node", "init")
	}
	_, err := operator.RunExecutable(n.Binary, n.addPositionFlags("restore", "node", clusterBackupDirectory)...)
	return err
}

// MarkDiskCurrent declares that the disk has lost no data.
func (n *Node) MarkDiskCurrent() error { return n.runCommand("node", "vouch") }

// SimulateReboot removes the runtime directory, as a reboot does.
func (n *Node) SimulateReboot() error { return os.RemoveAll(n.getPath(runtimeDirectory)) }

// EraseDisk empties the data directory.
func (n *Node) EraseDisk() error {
	return errors.Join(os.RemoveAll(n.getPath(dataDirectory)), os.Mkdir(n.getPath(dataDirectory), 0o755))
}

func (n *Node) replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(n.getPath(destination)); err != nil {
		return err
	}
	return os.CopyFS(n.getPath(destination), os.DirFS(n.getPath(source)))
}

// BackUpDisk copies the data directory for RestoreDisk.
func (n *Node) BackUpDisk() error { return n.replaceDirectory(backupDirectory, dataDirectory) }

// RestoreDisk replaces the data directory with the last backup.
func (n *Node) RestoreDisk() error { return n.replaceDirectory(dataDirectory, backupDirectory) }

// CorruptFiles changes each file whose path in the data directory satisfies isSelected, and returns
// their number. It truncates a file to half of its data, or else inverts a byte in it.
func (n *Node) CorruptFiles(isSelected func(path string) bool, truncate bool) (fileCount int, err error) {
	root := n.getPath(dataDirectory)
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !isSelected(path) {
			return err
		}
		path = filepath.Join(root, path)
		content, err := os.ReadFile(path)
		// A preallocated file ends with zeros that hold no data.
		dataLength := len(content)
		for dataLength > 0 && content[dataLength-1] == 0 {
			dataLength--
		}
		if err != nil || dataLength == 0 {
			return err
		}
		if truncate {
			content = content[:dataLength/2]
		} else {
			content[rand.IntN(dataLength)] ^= 0xff
		}
		fileCount++
		return errors.Join(os.Chmod(path, 0o755), os.WriteFile(path, content, 0o755))
	})
	return fileCount, err
}

// MountDisk moves the data directory to a tmpfs of its own. It fails with fs.ErrPermission if the
// process may not mount one.
func (n *Node) MountDisk() error {
	if err := n.BackUpDisk(); err != nil {
		return err
	}
	if err := syscall.Mount("tmpfs", n.getPath(diskDirectory), "tmpfs", 0, "size=512m"); err != nil {
		return err
	}
	n.isMounted = true
	return n.RestoreDisk()
}

// UnmountDisk moves the data directory back from its tmpfs, if it is on one.
func (n *Node) UnmountDisk() error {
	if !n.isMounted {
		return nil
	}
	n.isMounted = false
	if err := errors.Join(n.BackUpDisk(), syscall.Unmount(n.getPath(diskDirectory), syscall.MNT_DETACH)); err != nil {
		return err
	}
	return n.RestoreDisk()
}

// FillDisk takes all free space of the node's tmpfs. Repeat it to take the space that the node has freed.
func (n *Node) FillDisk() error {
	if !n.isMounted {
		return errors.New("only a disk from MountDisk can be filled")
	}
	file, err := os.OpenFile(n.getPath(ballastFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

// FreeDisk undoes FillDisk.
func (n *Node) FreeDisk() error { return os.Remove(n.getPath(ballastFile)) }
