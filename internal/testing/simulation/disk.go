package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Disk is a simulated disk with its page cache. It belongs to a Machine, or stands alone for tests of
// storage code, in which case it is safe for concurrent use. Relative paths start at its root.
type Disk struct {
	*diskHost
	root *inode
	// pendingOperations are the directory operations that a power loss can undo, oldest first.
	pendingOperations []directoryOperation
	isVolatile        bool
	isFull            bool
	passingSyncCount  int
	failingSyncCount  int
	// checkAccess may be nil.
	checkAccess func(operation, path string) error
}

// diskHost is the state that the disks of one machine share.
type diskHost struct {
	mutex  sync.Mutex
	random *rand.Rand
	digest *digest
	// generation counts crashes. A mount or file of an earlier generation fails every operation.
	generation     int
	operationCount int
	// scheduledFault, unless nil, runs instead of the operation after faultOperationCount.
	scheduledFault      func()
	faultOperationCount int
	onCrash             func(isPowerLoss bool)
}

// NewDisk returns an empty disk whose faults are determined by seed.
func NewDisk(seed uint64) *Disk {
	return &Disk{diskHost: &diskHost{random: newRandom(seed), digest: new(digest)}, root: newDirectory()}
}

// newVolatileDisk returns a disk in the same machine as sibling that keeps no durable state.
func newVolatileDisk(sibling *Disk) *Disk {
	return &Disk{diskHost: sibling.diskHost, root: newDirectory(), isVolatile: true}
}

// Mount returns the disk's file system. After the next Crash, LosePower, Wipe or RestoreImage, it and
// its files fail with ErrCrashed.
func (d *Disk) Mount() platform.FileSystem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &mount{disk: d, generation: d.generation}
}

// Crash invalidates all mounts. Unsynced data stays readable, and stays at risk.
func (d *Disk) Crash() { d.runLocked(d.crashLocked) }

// LosePower invalidates all mounts. Each sector that was written since its file's last sync keeps any
// one of the values that it has had since, and any unsynced directory operation may be undone.
func (d *Disk) LosePower() { d.runLocked(d.losePowerLocked) }

// CrashAfter lets operationCount modifying operations (writes, syncs, directory changes) finish, and
// crashes during the next. That operation and the rest of its job get ErrCrashed. Any earlier crash
// cancels this one.
func (d *Disk) CrashAfter(operationCount int) { d.scheduleFault(operationCount, d.crashLocked) }

// LosePowerAfter is like CrashAfter for a power loss.
func (d *Disk) LosePowerAfter(operationCount int) { d.scheduleFault(operationCount, d.losePowerLocked) }

// CancelScheduledFault undoes CrashAfter and LosePowerAfter.
func (d *Disk) CancelScheduledFault() { d.scheduleFault(0, nil) }

// GetOperationCount returns the number of modifying operations so far.
func (d *Disk) GetOperationCount() (count int) {
	d.runLocked(func() { count = d.operationCount })
	return count
}

// SetFull makes everything that needs space fail with ENOSPC. As on a copy-on-write file system, that
// includes overwriting. A failing write may store a prefix of its data.
func (d *Disk) SetFull(isFull bool) { d.runLocked(func() { d.isFull = isFull }) }

// FailSyncs makes the next count syncs of files or directories fail with EIO. As on Linux, the data of
// a failed sync stays readable, but a later sync does not store it unless it is written again.
func (d *Disk) FailSyncs(count int) { d.FailSyncsAfter(0, count) }

// FailSyncsAfter is like FailSyncs, but lets passingCount syncs succeed first. That reaches the later
// syncs of an operation that stops at its first error.
func (d *Disk) FailSyncsAfter(passingCount, count int) {
	d.runLocked(func() { d.passingSyncCount, d.failingSyncCount = passingCount, count })
}

// Wipe crashes the process and empties the disk. The machine's marker file system stays.
func (d *Disk) Wipe() { d.RestoreImage(&Image{root: newDirectory()}) }

// Image is a copy of a disk. It can be restored any number of times, to any disk.
type Image struct{ root *inode }

// SaveImage copies what is readable now, whether or not it is synced.
func (d *Disk) SaveImage() (image *Image) {
	d.runLocked(func() { image = &Image{root: d.root.cloneTree(map[*inode]*inode{})} })
	return image
}

// RestoreImage crashes the process and replaces the disk's contents. The machine's marker file system stays.
func (d *Disk) RestoreImage(image *Image) {
	d.runLocked(func() {
		d.root = image.root.cloneTree(map[*inode]*inode{})
		d.pendingOperations = nil
		d.crashLocked()
	})
}

// FileInfo describes a regular file.
type FileInfo struct {
	Path string
	Size int64
}

// ListFiles returns all regular files with absolute paths, in depth-first order by name.
func (d *Disk) ListFiles() (files []FileInfo) {
	d.runLocked(func() {
		d.root.visitFiles("", func(path string, file *inode) {
			files = append(files, FileInfo{Path: path, Size: int64(len(file.data))})
		})
	})
	return files
}

// FlipByte inverts the byte at offset of the file at path, in the cache and on the medium.
func (d *Disk) FlipByte(path string, offset int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.root.findPath(splitPath(path))
	if err != nil {
		return wrapError("flip", path, err)
	}
	if offset < 0 || offset >= int64(len(file.data)) {
		return fmt.Errorf("flip %s: offset %d is outside the file's %d bytes", path, offset, len(file.data))
	}
	file.flipByte(int(offset))
	return nil
}

func (d *Disk) runLocked(action func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	action()
}

func (d *Disk) scheduleFault(operationCount int, fault func()) {
	d.runLocked(func() { d.scheduledFault, d.faultOperationCount = fault, d.operationCount+operationCount })
}

func (d *Disk) crashLocked() { d.invalidateMountsLocked(false) }

func (d *Disk) losePowerLocked() {
	applySurvivingOperations(d.pendingOperations, d.drawSurvival())
	d.pendingOperations = nil
	d.root.revertToDurable(d.drawSurvival)
	d.invalidateMountsLocked(true)
}

func (d *Disk) invalidateMountsLocked(isPowerLoss bool) {
	d.generation++
	d.scheduledFault = nil
	if d.onCrash != nil {
		d.onCrash(isPowerLoss)
	}
}

// drawSurvival returns a function that decides whether the next unsynced item reaches the medium.
// The extremes are frequent, because independent draws would rarely produce them.
func (d *Disk) drawSurvival() func() bool {
	probability := [...]float64{0, 0, 1, 0.5, 0.9, 0.99}[d.random.IntN(6)]
	return func() bool { return d.random.Float64() < probability }
}

func (d *Disk) isFaultDueLocked() bool {
	return d.scheduledFault != nil && d.operationCount >= d.faultOperationCount
}

// countOperationLocked precedes each modifying operation, and triggers the scheduled fault.
func (d *Disk) countOperationLocked() error {
	if d.isFaultDueLocked() {
		d.scheduledFault()
		return ErrCrashed
	}
	d.operationCount++
	return nil
}

func (d *Disk) consumeSyncFailureLocked() bool {
	if d.passingSyncCount > 0 {
		d.passingSyncCount--
		return false
	}
	if d.failingSyncCount <= 0 {
		return false
	}
	d.failingSyncCount--
	return true
}

// SetAccessCheck makes each operation on an open file, such as "read" or "write", fail with the result of checkAccess
// unless that is nil. A nil checkAccess ends that.
func (d *Disk) SetAccessCheck(checkAccess func(operation, path string) error) {
	d.runLocked(func() { d.checkAccess = checkAccess })
}
