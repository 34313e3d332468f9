package simulation

import "slices"

// entryName identifies a directory entry.
type entryName struct {
	directory *inode
	name      string
}

func (e entryName) getInode() *inode { return e.directory.children[e.name] }

// directoryOperation atomically removes one entry, sets one entry to inode, or both. The unused
// entryName is zero. Operations on the same entry become durable in order; others are independent.
type directoryOperation struct {
	removed, added entryName
	inode          *inode
}

func (o directoryOperation) applyToEntries(getEntries func(directory *inode) map[string]*inode) {
	if o.removed.directory != nil {
		delete(getEntries(o.removed.directory), o.removed.name)
	}
	if o.added.directory != nil {
		getEntries(o.added.directory)[o.added.name] = o.inode
	}
}

func getCachedEntries(directory *inode) map[string]*inode  { return directory.children }
func getDurableEntries(directory *inode) map[string]*inode { return directory.durableChildren }

// entrySet holds the entries that some operations have touched.
type entrySet map[entryName]bool

func (s entrySet) addOperation(o directoryOperation) {
	s[o.removed], s[o.added] = true, true
	delete(s, entryName{})
}

func (s entrySet) overlapsOperation(o directoryOperation) bool { return s[o.removed] || s[o.added] }

func (d *Disk) changeDirectoryLocked(operation directoryOperation) {
	operation.applyToEntries(getCachedEntries)
	if !d.isVolatile {
		d.pendingOperations = append(d.pendingOperations, operation)
	}
}

// syncDirectoryLocked makes the operations in directory durable, together with earlier operations on
// the same entries and in the subdirectories that they remove.
func (d *Disk) syncDirectoryLocked(directory *inode) {
	directories, entries := map[*inode]bool{directory: true}, entrySet{}
	var synced, remaining []directoryOperation
	for _, operation := range slices.Backward(d.pendingOperations) {
		if !directories[operation.removed.directory] && !directories[operation.added.directory] && !entries.overlapsOperation(operation) {
			remaining = append(remaining, operation)
			continue
		}
		synced = append(synced, operation)
		entries.addOperation(operation)
		if operation.added.directory == nil && operation.inode.isDirectory() {
			directories[operation.inode] = true
		}
	}
	for _, operation := range slices.Backward(synced) {
		operation.applyToEntries(getDurableEntries)
	}
	slices.Reverse(remaining)
	d.pendingOperations = remaining
}

func applySurvivingOperations(operations []directoryOperation, survives func() bool) {
	lost := entrySet{}
	for _, operation := range operations {
		if lost.overlapsOperation(operation) || !survives() {
			lost.addOperation(operation)
		} else {
			operation.applyToEntries(getDurableEntries)
		}
	}
}
