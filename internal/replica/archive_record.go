package replica

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	archiveRecordVersion = 1
	// archiveRecordInterval bounds how far the stored index lags. Any other change is stored at once.
	archiveRecordInterval = time.Second
)

// archiveFacts is what a replica has learned from the archive's store, or from its peers.
type archiveFacts struct {
	// archivedIndex is an entry that the log at url has had. It is zero with a url only before the first upload of a restored cluster.
	url           string
	archivedIndex uint64
	// successor is the ID of the cluster whose restore has sealed the archive, or empty.
	successor string
}

func (f archiveFacts) writeFile(fileSystem platform.FileSystem, path string) error {
	payload := wire.Encode(&peerpb.Status{ArchiveUrl: f.url, ArchivedIndex: f.archivedIndex, ArchiveSuccessor: f.successor})
	return disk.WriteChecksummedFile(fileSystem, path, archiveRecordVersion, payload)
}

// RecordRestoredArchive tells the new replica in directory that the archive at url has the plan of its restore.
func RecordRestoredArchive(fileSystem platform.FileSystem, directory, url string) error {
	return archiveFacts{url: url}.writeFile(fileSystem, filepath.Join(directory, consensus.ArchiveRecordPath))
}

// archiveRecord keeps the archiveFacts in a file, because the store cannot repeat them after a restart if it is unreachable,
// unmounted or rolled back. The replicas exchange them in their statuses, so one copy in a majority suffices.
type archiveRecord struct {
	environment
	fileSystem platform.FileSystem
	path       string

	latest, stored archiveFacts
	isWriting      bool
	nextWriteTime  time.Duration
}

// openArchiveRecord blocks. It ignores a damaged file, which the peers replace.
func openArchiveRecord(env environment, fileSystem platform.FileSystem, directory string) (*archiveRecord, error) {
	r := &archiveRecord{environment: env, fileSystem: fileSystem, path: filepath.Join(directory, consensus.ArchiveRecordPath)}
	payload, _, err := disk.ReadChecksummedFile(fileSystem, r.path, archiveRecordVersion)
	err = platform.ClassifyReadError(err)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrCorrupt) || errors.Is(err, platform.ErrUnreadable) {
		return r, nil
	} else if err != nil {
		return nil, err
	}
	var status peerpb.Status
	if status.UnmarshalVT(payload) == nil {
		r.stored = archiveFacts{status.ArchiveUrl, status.ArchivedIndex, status.ArchiveSuccessor}
		r.latest = r.stored
	}
	return r, nil
}

func (r *archiveRecord) fillStatus(status *peerpb.Status) {
	status.ArchiveUrl, status.ArchivedIndex, status.ArchiveSuccessor = r.latest.url, r.latest.archivedIndex, r.latest.successor
	status.HasArchiveRecord = r.stored.url != "" && r.stored.url == r.latest.url
}

// startDueWrite stores latest. After an error the next call tries again.
func (r *archiveRecord) startDueWrite() {
	facts, now := r.latest, r.loop.Now()
	isUrgent := facts.url != r.stored.url || facts.successor != r.stored.successor
	if r.isWriting || facts == r.stored || !isUrgent && now < r.nextWriteTime {
		return
	}
	r.isWriting, r.nextWriteTime = true, now+archiveRecordInterval
	r.loop.Submit(platform.QueueMaintenance, func() func() {
		err := facts.writeFile(r.fileSystem, r.path)
		return func() {
			r.isWriting = false
			if err == nil {
				r.stored = facts
				r.startDueWrite()
			}
		}
	})
}
