package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/peers"
)

// archiveHost runs an archive.Archiver while the group's configuration names an archive, and implements archive.Host.
type archiveHost struct {
	environment
	clusterID         string
	initialGroupCount int
	fileSystem        platform.FileSystem
	openStore         func(url string) (platform.ObjectStore, error)
	consensus         *consensus.Client
	machine           *stateMachine
	history           *history.Store
	executables       *executables.Store
	peers             *peers.Directory
	leadership        *leadership
	statuses          *peerStatuses
	record            *archiveRecord
	broadcastStatus   func()
	estimateTime      func() int64

	lease *platform.Lease
	// archiver is nil if url is empty, or has caused openFailure.
	url         string
	archiver    *archive.Archiver
	openFailure error
	// cutIndex and releasedIndex are those of HandleRelease. They take effect once isRecorded is set: a majority then remembers
	// that the archive has a log, so the group begins no second one in an empty store.
	cutIndex, releasedIndex uint64
	isRecorded              bool
	// snapshotPoints describes the latest snapshot, and the one that is being written.
	snapshotPoints []*archive.Point
	waiters        fifo.Queue[archiveWaiter]
	// nextNotificationTime is that of notifyOverdueWatchers.
	nextNotificationTime time.Duration
}

func newArchiveHost(
	env environment, config *Config, node *consensus.Client, machine *stateMachine, store *history.Store, stored *executables.Store,
	directory *peers.Directory, leadership *leadership, statuses *peerStatuses, record *archiveRecord,
) *archiveHost {
	h := &archiveHost{
		environment: env, clusterID: config.ClusterID, initialGroupCount: config.GroupCount, fileSystem: config.FileSystem, openStore: config.OpenStore,
		consensus: node, machine: machine, history: store, executables: stored, peers: directory,
		leadership: leadership, statuses: statuses, record: record, lease: platform.NewLease(env.loop),
	}
	if successor := record.latest.successor; successor != "" {
		h.stopServing(archive.SealError{Successor: successor})
	}
	return h
}

func (h *archiveHost) EstimateTime() int64 { return h.estimateTime() }

// followConfiguration sees only committed configurations, because no entry with one is applied early.
func (h *archiveHost) followConfiguration() {
	url := h.machine.state.GetConfiguration().GetArchiveUrl()
	if url == h.url {
		return
	}
	if h.archiver != nil {
		h.archiver.Stop()
	}
	h.url, h.archiver, h.openFailure = url, nil, nil
	h.cutIndex, h.releasedIndex, h.isRecorded = 0, 0, false
	if url == "" {
		h.consensus.RetainLogAfter(math.MaxUint64)
		return
	}
	h.consensus.RetainLogAfter(0)
	var store platform.ObjectStore
	store, h.openFailure = h.openStore(url)
	if known := h.record.latest; h.openFailure == nil {
		h.archiver = archive.NewArchiver(archive.Config{
			Group: archive.Timeline{Store: store, ClusterID: h.clusterID}.GetGroup(h.self.Group), URL: url, Slot: h.self.Slot, Host: h,
			InitialGroupCount: h.initialGroupCount, RequiresPlan: storeurl.HasSameStore(known.url, url),
			Loop: h.loop, Logger: h.logger, FileSystem: h.fileSystem, ReadLog: h.consensus.ReadStoredEntries, Lease: h.lease,
		})
		if known.successor != "" {
			h.archiver.Stop()
		} else if storeurl.HasSameStore(known.url, url) {
			h.archiver.ObserveArchivedIndex(known.archivedIndex)
		}
	}
}

// describeEntry follows the Apply of entry. It returns the argument of handleCommit.
func (h *archiveHost) describeEntry(index uint64, entry *enginepb.Entry) *archive.Point {
	if entry.Configuration != nil {
		h.followConfiguration()
	}
	if h.archiver == nil {
		return nil
	}
	return h.machine.state.NewArchivePoint(index, entry)
}

func (h *archiveHost) handleCommit(point *archive.Point) {
	if point != nil {
		h.archiver.HandleCommit(point)
	}
}

// recordSnapshot is called when the state is that of a snapshot.
func (h *archiveHost) recordSnapshot(index uint64) {
	latest, _ := h.consensus.GetLatestSnapshot()
	h.snapshotPoints = slices.DeleteFunc(h.snapshotPoints, func(point *archive.Point) bool { return point.Index != latest.GetIndex() })
	h.snapshotPoints = append(h.snapshotPoints, h.machine.state.NewArchivePoint(index, nil))
}

func (h *archiveHost) handleInstalledState() {
	h.recordSnapshot(h.consensus.GetStatus().AppliedIndex)
	h.followConfiguration()
	if h.archiver != nil {
		h.archiver.HandleSnapshot()
	}
}

func (h *archiveHost) handleTick() {
	if h.archiver != nil {
		h.archiver.HandleTick()
		h.consensus.RetainLogAfter(h.archiver.GetArchivedIndex())
	}
	h.updateRecord()
	h.announceSeal()
	h.expireWaiters()
	h.notifyOverdueWatchers()
}

func (h *archiveHost) updateRecord() {
	if h.archiver != nil && h.archiver.GetArchivedIndex() != 0 {
		h.record.latest.url, h.record.latest.archivedIndex = h.url, h.archiver.GetArchivedIndex()
	}
	h.record.startDueWrite()
	if h.isRecorded || h.archiver == nil || h.record.stored.url != h.url {
		return
	}
	peerCount := h.statuses.countPeers(func(status *peerpb.Status) bool { return status.HasArchiveRecord && status.ArchiveUrl == h.url })
	h.isRecorded = 1+peerCount >= platform.Majority
	if h.isRecorded && h.IsLeading() {
		h.HandleRelease(h.cutIndex, h.releasedIndex)
	}
}

func (h *archiveHost) fillStatus(status *peerpb.Status) { h.record.fillStatus(status) }

func (h *archiveHost) receiveStatus(status *peerpb.Status) {
	if h.archiver != nil && status.ArchiveUrl == h.url {
		h.archiver.ObserveArchivedIndex(status.ArchivedIndex)
	}
	h.receiveSeal(status.ArchiveSuccessor)
	h.updateRecord()
}

// receiveSeal takes the ArchiveSuccessor in a status from any group.
func (h *archiveHost) receiveSeal(successor string) {
	if successor != "" && h.record.latest.successor == "" {
		h.Halt(archive.SealError{Successor: successor})
	}
}

// announceSeal tells one node of each other group, which may be unable to read the store.
func (h *archiveHost) announceSeal() {
	if h.record.latest.successor == "" || h.machine.state == nil {
		return
	}
	for _, group := range h.machine.state.GetShardMap().ListGroups() {
		if group != h.self.Group {
			h.peers.Send(platform.NodeID{Group: group, Slot: h.self.Slot}, &peerpb.Frame{Status: &peerpb.Status{ArchiveSuccessor: h.record.latest.successor}})
		}
	}
}

func (h *archiveHost) receivePoints(group int, frame *peerpb.Frame) {
	if h.archiver != nil && frame.ArchiveUrl == h.url {
		h.archiver.ReceivePoints(group, frame.ArchivePoints)
	}
}

// getLatestPoint returns nil without an archive.
func (h *archiveHost) getLatestPoint() *archive.Point {
	if h.archiver == nil {
		return nil
	}
	return h.archiver.GetLatestPoint()
}

// isArchived implements leader.Config.IsArchived.
func (h *archiveHost) isArchived(logTime int64) bool {
	return h.url == "" || h.archiver != nil && h.archiver.GetCutTime() > logTime
}

// keepUntilDetached returns the configuration that a leader may log instead of agreed. A restore must not take an archive for
// complete that the group has stopped using. With another witness the log continues, and each segment has its URL.
func (h *archiveHost) keepUntilDetached(agreed *enginepb.Configuration) *enginepb.Configuration {
	if h.archiver == nil || storeurl.HasSameStore(agreed.ArchiveUrl, h.url) || h.archiver.RequestDetachment() {
		return agreed
	}
	kept := proto.CloneOf(agreed)
	kept.ArchiveUrl, kept.ArchiveRetention = h.url, h.machine.state.GetConfiguration().ArchiveRetention
	return kept
}

func (h *archiveHost) checkEligibility() error {
	if h.archiver != nil && h.archiver.IsCutOff() {
		return errors.New("only its peers can upload to the archive")
	}
	return nil
}

func (h *archiveHost) findFault() error {
	if h.archiver == nil {
		return h.openFailure
	}
	return h.archiver.FindFault()
}

// ArchiveReport is the API's ArchiveStatus.
type ArchiveReport struct {
	CutTime int64
	Lag     time.Duration
}

func (h *archiveHost) getReport() *ArchiveReport {
	if h.archiver == nil {
		return nil
	}
	return &ArchiveReport{h.archiver.GetCutTime(), h.archiver.GetLag()}
}

// IsLeading implements archive.Host.
func (h *archiveHost) IsLeading() bool { return h.leadership.leader != nil }

// ListExecutables implements archive.Host. A deployment that was only staged may be stored nowhere.
func (h *archiveHost) ListExecutables() (required []archive.Executable) {
	for _, deployment := range h.machine.getDeployments() {
		if digest := executables.Digest(deployment.Digest); deployment.Activation != 0 || deployment.OpenTransactionCount > 0 {
			path, isStored := h.executables.FindExecutable(digest)
			if !isStored {
				path = ""
			}
			required = append(required, archive.Executable{Digest: digest, Path: path})
		}
	}
	return required
}

// GetSnapshot implements archive.Host.
func (h *archiveHost) GetSnapshot() archive.LocalSnapshot {
	manifest, directory := h.consensus.GetLatestSnapshot()
	for _, point := range h.snapshotPoints {
		if manifest != nil && point.Index == manifest.Index {
			return archive.LocalSnapshot{Point: point, Directory: directory, Files: manifest.Files}
		}
	}
	return archive.LocalSnapshot{}
}

// RequestSnapshot implements archive.Host.
func (h *archiveHost) RequestSnapshot() { h.consensus.RequestSnapshot() }

// VerifySnapshot implements archive.Host.
func (h *archiveHost) VerifySnapshot() { h.consensus.VerifyLatestSnapshot() }

// ExportHistory implements archive.Host.
func (h *archiveHost) ExportHistory(firstSequence, lastSequence uint64, done func([]byte, uint64, error)) {
	h.history.ExportBlocks(firstSequence, lastSequence, done)
}

// GetRetentions implements archive.Host.
func (h *archiveHost) GetRetentions() (archiveRetention, resultRetention time.Duration) {
	configuration := h.machine.state.GetConfiguration()
	return time.Duration(configuration.ArchiveRetention) * time.Microsecond, time.Duration(configuration.Retention) * time.Microsecond
}

// AnnouncePoints implements archive.Host.
func (h *archiveHost) AnnouncePoints(points []*archive.Point) {
	if h.self.Group >= len(h.getLatestPoint().GetStreams()) {
		return // The growth may be abandoned, and no other group must then record that this log has existed.
	}
	frame := &peerpb.Frame{ArchiveUrl: h.url, ArchivePoints: points}
	for group := range h.getLatestPoint().GetStreams() {
		if group != h.self.Group && len(points) > 0 && archive.HasGroup(h.getLatestPoint(), group) {
			h.peers.SendToLeader(group, frame)
		}
	}
}

// HandleRelease implements archive.Host.
func (h *archiveHost) HandleRelease(cutIndex, releasedIndex uint64) {
	h.cutIndex, h.releasedIndex = cutIndex, releasedIndex
	if h.isRecorded {
		h.leadership.leader.ReleaseClaims(releasedIndex)
		h.answerWaiters(cutIndex)
		h.leadership.leader.ReleaseAborts(h.archiver.GetArchivedAbortCount())
	}
}

// Halt implements archive.Host.
func (h *archiveHost) Halt(cause error) {
	h.stopServing(cause)
	if seal := (archive.SealError{}); errors.As(cause, &seal) {
		h.record.latest.successor = seal.Successor
		h.record.startDueWrite()
		h.broadcastStatus()
	}
}

func (h *archiveHost) stopServing(cause error) {
	if h.archiver != nil {
		h.archiver.Stop()
	}
	h.leadership.alarms.raiseAlarm(alarmLostState, permanentAlarmDuration, cause.Error())
	h.leadership.stopLeading()
}
