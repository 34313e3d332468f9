package simulation

import (
	"maps"
	"slices"
	"syscall"
)

// SectorBytes is the unit in which a power loss tears writes.
const SectorBytes = 512

// inode is a file or a directory. Each has a cached state, which operations see, and a durable state,
// to which a power loss returns.
type inode struct {
	// The entries of a directory. Both are nil for a file.
	children, durableChildren map[string]*inode

	data, durableData []byte
	// pendingChanges lead from durableData to data, oldest first, except for what a failed sync dropped.
	pendingChanges []fileChange
	// pendingBytes holds the sectors of pendingChanges.
	pendingBytes []byte
	// hasDroppedChanges means that data can differ from durableData even without pendingChanges.
	hasDroppedChanges bool
}

// fileChange is a truncation to offset, or the contents of the sectors at offset after a write.
type fileChange struct {
	isTruncation bool
	offset       int
	start, end   int // In pendingBytes.
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, durableChildren: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.children != nil }

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.children)) }

func (n *inode) findPath(names []string) (*inode, error) {
	for _, name := range names {
		if !n.isDirectory() {
			return nil, syscall.ENOTDIR
		}
		n = n.children[name]
		if n == nil {
			return nil, syscall.ENOENT
		}
	}
	return n, nil
}

func (n *inode) visitFiles(path string, visit func(path string, file *inode)) {
	if !n.isDirectory() {
		visit(path, n)
	}
	for _, name := range n.listNames() {
		n.children[name].visitFiles(path+"/"+name, visit)
	}
}

// cloneTree returns a durable copy of the cached state. The clones map preserves hard links.
func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	if clone := clones[n]; clone != nil {
		return clone
	}
	clone := &inode{data: slices.Clone(n.data), durableData: slices.Clone(n.data), children: maps.Clone(n.children)}
	for name, child := range n.children {
		clone.children[name] = child.cloneTree(clones)
	}
	clone.durableChildren = maps.Clone(clone.children)
	clones[n] = clone
	return clone
}

func (n *inode) writeData(data []byte, offset int, isVolatile bool) {
	if len(data) == 0 {
		return
	}
	n.data = copyAt(n.data, data, offset)
	if isVolatile {
		return
	}
	from, to := offset/SectorBytes*SectorBytes, (offset+len(data)+SectorBytes-1)/SectorBytes*SectorBytes
	start := len(n.pendingBytes)
	n.pendingBytes = append(n.pendingBytes, n.data[from:min(to, len(n.data))]...)
	n.pendingChanges = append(n.pendingChanges, fileChange{offset: from, start: start, end: len(n.pendingBytes)})
}

func (n *inode) truncateData(size int, isVolatile bool) {
	if size != len(n.data) && !isVolatile {
		n.pendingChanges = append(n.pendingChanges, fileChange{isTruncation: true, offset: size})
	}
	n.data = resizeBuffer(n.data, size)
}

func (n *inode) syncData() {
	for _, change := range n.pendingChanges {
		if change.isTruncation {
			n.durableData = resizeBuffer(n.durableData, change.offset)
		} else {
			n.durableData = copyAt(n.durableData, n.pendingBytes[change.start:change.end], change.offset)
		}
	}
	n.durableData = resizeBuffer(n.durableData, len(n.data))
	n.clearPendingChanges()
}

// syncPartially stores the pending sectors that survive, and drops the others. The size of the file can
// grow although the sectors that extended it are lost. Only a power loss can drop a truncation.
func (n *inode) syncPartially(survives func() bool, isPowerLoss bool) {
	for _, change := range n.pendingChanges {
		if change.isTruncation && (!isPowerLoss || survives()) {
			n.durableData = resizeBuffer(n.durableData, change.offset)
		}
		for start := change.start; start < change.end; start += SectorBytes {
			sector, offset := n.pendingBytes[start:min(start+SectorBytes, change.end)], change.offset+start-change.start
			if survives() {
				n.durableData = copyAt(n.durableData, sector, offset)
			} else if end := offset + len(sector); end > len(n.durableData) && survives() {
				n.durableData = resizeBuffer(n.durableData, end)
			}
		}
		n.hasDroppedChanges = true
	}
	n.clearPendingChanges()
}

func (n *inode) clearPendingChanges() {
	n.pendingChanges, n.pendingBytes = n.pendingChanges[:0], n.pendingBytes[:0]
}

// revertToDurable discards the cached state of a tree, after storing a random part of each file's changes.
func (n *inode) revertToDurable(drawSurvival func() func() bool) {
	if n.isDirectory() {
		n.children = maps.Clone(n.durableChildren)
		for _, name := range n.listNames() {
			n.children[name].revertToDurable(drawSurvival)
		}
		return
	}
	if len(n.pendingChanges) > 0 {
		n.syncPartially(drawSurvival(), true)
	}
	if n.hasDroppedChanges {
		n.data = append(n.data[:0], n.durableData...)
		n.hasDroppedChanges = false
	}
}

func (n *inode) flipByte(offset int) {
	n.data[offset] ^= 0xff
	if offset < len(n.durableData) {
		n.durableData[offset] ^= 0xff
	}
	for _, change := range n.pendingChanges {
		if index := change.start + offset - change.offset; index >= change.start && index < change.end {
			n.pendingBytes[index] ^= 0xff
		}
	}
}

// resizeBuffer truncates buffer, or extends it with zeros.
func resizeBuffer(buffer []byte, size int) []byte {
	if size <= len(buffer) {
		return buffer[:size]
	}
	return append(buffer, make([]byte, size-len(buffer))...)
}

// copyAt copies data to offset in buffer, which grows if necessary.
func copyAt(buffer, data []byte, offset int) []byte {
	buffer = resizeBuffer(buffer, max(len(buffer), offset))
	return append(buffer, data[copy(buffer[offset:], data):]...)
}
