package simulation

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/gendry-freight/reprise/internal/platform"
)

// mount is one process's view of a disk. It implements platform.FileSystem.
type mount struct {
	disk       *Disk
	generation int
}

func splitPath(filePath string) []string {
	cleaned := path.Clean("/" + filePath)
	if cleaned == "/" {
		return nil
	}
	return strings.Split(cleaned[1:], "/")
}

func wrapError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

// accessDisk runs action under the disk's mutex, unless the mount is no longer valid.
func (m *mount) accessDisk(operation, path string, action func() error) error {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	if m.generation != m.disk.generation {
		return wrapError(operation, path, ErrCrashed)
	}
	return wrapError(operation, path, action())
}

// modifyDisk is accessDisk for an operation that counts toward a scheduled fault.
func (m *mount) modifyDisk(operation, path string, action func() error) error {
	return m.accessDisk(operation, path, func() error {
		if err := m.disk.countOperationLocked(); err != nil {
			return err
		}
		return action()
	})
}

// findEntry resolves the parent of path. The entry itself need not exist.
func (m *mount) findEntry(path string) (entryName, error) {
	names := splitPath(path)
	if len(names) == 0 {
		return entryName{}, syscall.EINVAL
	}
	parent, err := m.disk.root.findPath(names[:len(names)-1])
	if err == nil && !parent.isDirectory() {
		err = syscall.ENOTDIR
	}
	return entryName{directory: parent, name: names[len(names)-1]}, err
}

func (m *mount) findDirectory(path string) (*inode, error) {
	directory, err := m.disk.root.findPath(splitPath(path))
	if err == nil && !directory.isDirectory() {
		err = syscall.ENOTDIR
	}
	return directory, err
}

func (m *mount) addEntry(entry entryName, added *inode) error {
	if m.disk.isFull {
		return syscall.ENOSPC
	}
	m.disk.changeDirectoryLocked(directoryOperation{added: entry, inode: added})
	return nil
}

func (m *mount) Create(path string) (platform.File, error) {
	var created *inode
	err := m.modifyDisk("create", path, func() error {
		entry, err := m.findEntry(path)
		if err != nil {
			return err
		}
		created = entry.getInode()
		if created == nil {
			created = &inode{}
			return m.addEntry(entry, created)
		}
		if created.isDirectory() {
			return syscall.EISDIR
		}
		created.truncateData(0, m.disk.isVolatile)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &file{mount: m, path: path, inode: created, isWritable: true}, nil
}

func (m *mount) Open(path string) (platform.File, error)         { return m.openFile(path, true) }
func (m *mount) OpenReadOnly(path string) (platform.File, error) { return m.openFile(path, false) }

func (m *mount) openFile(path string, isWritable bool) (platform.File, error) {
	var opened *inode
	err := m.accessDisk("open", path, func() (err error) {
		opened, err = m.disk.root.findPath(splitPath(path))
		if err == nil && isWritable && opened.isDirectory() {
			return syscall.EISDIR
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{mount: m, path: path, inode: opened, isWritable: isWritable}, nil
}

// MakeExecutable only checks that path exists, because the simulated disk has no permissions.
func (m *mount) MakeExecutable(path string) error {
	return m.modifyDisk("chmod", path, func() error {
		_, err := m.disk.root.findPath(splitPath(path))
		return err
	})
}

func (m *mount) MakeDirectories(path string) error {
	return m.modifyDisk("mkdir", path, func() error {
		directory := m.disk.root
		for _, name := range splitPath(path) {
			if directory.children[name] == nil {
				if err := m.addEntry(entryName{directory, name}, newDirectory()); err != nil {
					return err
				}
			}
			directory = directory.children[name]
			if !directory.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

func (m *mount) List(path string) (entries []platform.DirectoryEntry, err error) {
	err = m.accessDisk("list", path, func() error {
		directory, err := m.findDirectory(path)
		if err != nil {
			return err
		}
		for _, name := range directory.listNames() {
			entries = append(entries, platform.DirectoryEntry{Name: name, IsDirectory: directory.children[name].isDirectory()})
		}
		return nil
	})
	return entries, err
}

// findEntries resolves the existing source and the destination of a rename or link.
func (m *mount) findEntries(oldPath, newPath string) (source, destination entryName, err error) {
	source, err = m.findEntry(oldPath)
	if err != nil {
		return source, destination, err
	}
	if source.getInode() == nil {
		return source, destination, syscall.ENOENT
	}
	destination, err = m.findEntry(newPath)
	return source, destination, err
}

// Rename follows os.Rename, which never replaces a directory.
func (m *mount) Rename(oldPath, newPath string) error {
	return m.modifyDisk("rename", oldPath, func() error {
		source, destination, err := m.findEntries(oldPath, newPath)
		if err != nil {
			return err
		}
		moved, replaced := source.getInode(), destination.getInode()
		oldNames, newNames := splitPath(oldPath), splitPath(newPath)
		switch {
		case replaced != nil && replaced.isDirectory():
			return syscall.EEXIST
		case replaced == moved:
			return nil
		case len(newNames) > len(oldNames) && slices.Equal(newNames[:len(oldNames)], oldNames):
			return syscall.EINVAL
		case replaced != nil && moved.isDirectory():
			return syscall.ENOTDIR
		}
		m.disk.changeDirectoryLocked(directoryOperation{removed: source, added: destination, inode: moved})
		return nil
	})
}

func (m *mount) Link(oldPath, newPath string) error {
	return m.modifyDisk("link", oldPath, func() error {
		source, destination, err := m.findEntries(oldPath, newPath)
		switch {
		case err != nil:
			return err
		case destination.getInode() != nil:
			return syscall.EEXIST
		case source.getInode().isDirectory():
			return syscall.EPERM
		}
		return m.addEntry(destination, source.getInode())
	})
}

func (m *mount) RemoveAll(path string) error {
	return m.accessDisk("remove", path, func() error {
		entry, err := m.findEntry(path)
		if err == syscall.ENOENT || err == nil && entry.getInode() == nil {
			return nil
		}
		if err != nil {
			return err
		}
		return m.removeTree(entry)
	})
}

// removeTree uses one operation per entry, so that a crash can leave a part of the tree.
func (m *mount) removeTree(entry entryName) error {
	removed := entry.getInode()
	for _, name := range removed.listNames() {
		if err := m.removeTree(entryName{removed, name}); err != nil {
			return err
		}
	}
	if err := m.disk.countOperationLocked(); err != nil {
		return err
	}
	m.disk.changeDirectoryLocked(directoryOperation{removed: entry, inode: removed})
	return nil
}

func (m *mount) SyncDirectory(path string) error {
	return m.modifyDisk("sync", path, func() error {
		directory, err := m.findDirectory(path)
		if err != nil {
			return err
		}
		if m.disk.consumeSyncFailureLocked() {
			return syscall.EIO
		}
		m.disk.syncDirectoryLocked(directory)
		return nil
	})
}
