package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxConcurrentFiles hides the round trip and the sync that each small file costs.
	maxConcurrentFiles = 4
	// maxAttemptsPerFile keeps a short network fault from discarding the files already copied.
	maxAttemptsPerFile = 2
)

// ErrCanceled is matched by the error of a canceled download.
var ErrCanceled = errors.New("canceled")

// ErrMissingAtPeer is matched by the error of a download whose peer lacks a file.
var ErrMissingAtPeer = errors.New("the peer has deleted the snapshot or lost a file")

// DownloadConfig holds the parameters of StartDownload.
type DownloadConfig struct {
	Loop     platform.Loop
	Transfer *transfer.Service
	Store    Store
	From     platform.NodeID
	// Remote is the manifest as From holds it.
	Remote *Manifest
	// Name is the name that the snapshot gets in Store.
	Name string
	// Done is called once, on the loop, when the download no longer accesses the disk. Without an
	// error, the snapshot is verified and published. After an error the caller removes Name; the error
	// matches platform.ErrCorrupt if the files differ from the manifest.
	Done func(*Manifest, error)
}

// Download copies a snapshot from a peer. Its methods may be called only on the loop.
type Download struct {
	config DownloadConfig
	// cancelTransfers has one element per started file, which is nil once its transfer has ended.
	cancelTransfers []func()
	verifiedCount   int
	// isEnding means that the call of Done is scheduled.
	isEnding bool
}

// StartDownload begins a download.
func StartDownload(config DownloadConfig) *Download {
	d := &Download{config: config}
	if err := validatePaths(config.Remote); err != nil {
		d.failWithError(err)
	} else {
		d.startNextTransfers()
	}
	return d
}

// Cancel makes the download fail with ErrCanceled, unless it is already ending.
func (d *Download) Cancel() { d.failWithError(ErrCanceled) }

func (d *Download) startNextTransfers() {
	files := d.config.Remote.Files
	if d.verifiedCount == len(files) {
		d.publishSnapshot()
	}
	for len(d.cancelTransfers) < min(len(files), d.verifiedCount+maxConcurrentFiles) {
		d.cancelTransfers = append(d.cancelTransfers, nil)
		d.transferFile(len(d.cancelTransfers)-1, 1)
	}
}

func (d *Download) transferFile(fileIndex, attempt int) {
	store, file := d.config.Store, d.config.Remote.Files[fileIndex]
	remotePath := path.Join(store.RelativePath, d.config.Remote.Name, stateDirectoryName, file.Path)
	localPath := path.Join(store.GetStagingDirectory(d.config.Name), file.Path)
	d.cancelTransfers[fileIndex] = d.config.Transfer.Download(d.config.From, remotePath, localPath, func(err error) {
		d.cancelTransfers[fileIndex] = nil
		switch {
		case err == nil:
			d.verifyFile(file)
		case errors.Is(err, transfer.ErrStalled) && attempt < maxAttemptsPerFile:
			d.transferFile(fileIndex, attempt+1)
		case errors.Is(err, fs.ErrNotExist):
			// The peer has either deleted the snapshot or lost the file. Only the peer can tell.
			d.failWithError(fmt.Errorf("%w: %w", ErrMissingAtPeer, err))
		default:
			d.failWithError(err)
		}
	})
}

func (d *Download) verifyFile(file *consensuspb.SnapshotFile) {
	store, name := d.config.Store, d.config.Name
	d.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		err := store.verifyFile(store.GetStagingDirectory(name), file)
		return func() {
			if err != nil {
				d.failWithError(err)
			} else if !d.isEnding {
				d.verifiedCount++
				d.startNextTransfers()
			}
		}
	})
}

func (d *Download) publishSnapshot() {
	d.isEnding = true
	remote := d.config.Remote
	manifest := &Manifest{
		Name: d.config.Name, Index: remote.Index, Term: remote.Term, TermDigests: remote.TermDigests,
		Membership: remote.Membership, Directories: remote.Directories, Files: remote.Files, TermEnds: remote.TermEnds,
	}
	d.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		err := d.config.Store.publishSnapshot(manifest)
		return func() { d.reportResult(manifest, err) }
	})
}

func (d *Download) failWithError(err error) {
	if d.isEnding {
		return
	}
	d.isEnding = true
	for _, cancel := range d.cancelTransfers {
		if cancel != nil {
			cancel()
		}
	}
	// An empty job on each queue waits for the jobs that may still access the staging directory.
	d.config.Loop.Submit(platform.QueueTransfer, func() func() {
		return func() {
			d.config.Loop.Submit(platform.QueueSnapshot, func() func() {
				return func() { d.reportResult(nil, err) }
			})
		}
	})
}

func (d *Download) reportResult(manifest *Manifest, err error) {
	if err != nil {
		manifest, err = nil, fmt.Errorf("download snapshot %s from node %s: %w", d.config.Remote.Name, d.config.From, err)
	}
	d.config.Done(manifest, err)
}
