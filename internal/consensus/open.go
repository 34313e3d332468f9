package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// logPosition identifies a log entry.
type logPosition struct{ term, index uint64 }

// isBefore is Raft's order of logs by their last entries.
func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func getSnapshotPosition(manifest *snapshot.Manifest) logPosition {
	return logPosition{term: manifest.GetTerm(), index: manifest.GetIndex()}
}

// hardState is raftpb.HardState as a value.
type hardState struct{ term, vote, commit uint64 }

func decodeHardState(state *raftpb.HardState) hardState {
	return hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
}

func (h hardState) encodeHardState() *raftpb.HardState {
	return &raftpb.HardState{Term: &h.term, Vote: &h.vote, Commit: &h.commit}
}

// durableState is a data directory and its marker as a process finds them.
type durableState struct {
	// corruption is not nil if the directory does not open. Only identity and membership are set then, as for an empty one.
	corruption error

	identity  *consensuspb.Identity
	log       *wal.Log
	marker    *marker
	diskState consensuspb.DiskState
	hardState hardState

	store snapshot.Store
	// latestSnapshot is nil if there is none. The log continues at or before it.
	latestSnapshot    *snapshot.Manifest
	obsoleteSnapshots []string
	// membership is that of latestSnapshot.
	membership membership
	// conversionIndex is that of the last converted state, or zero.
	conversionIndex uint64
}

// followsConversion reports whether the converted state is still the latest snapshot.
func (s *durableState) followsConversion() bool {
	return s.conversionIndex != 0 && s.conversionIndex == s.latestSnapshot.GetIndex()
}

// openOrResetDirectory opens the replica in config.Directory. If there is none or it is marked corrupt, it
// quarantines all data and opens an empty one without a Raft ID.
func openOrResetDirectory(config *Config) (*durableState, error) {
	identity, err := readIdentity(config.FileSystem, config.Directory, config.ClusterID, config.Self)
	if err == nil {
		var state *durableState
		state, err = openDirectory(config, identity)
		if !errors.Is(platform.ClassifyReadError(err), platform.ErrCorrupt) {
			return state, err
		}
	}
	switch err := platform.ClassifyReadError(err); {
	case errors.Is(err, platform.ErrCorrupt):
		return &durableState{corruption: err, identity: newIdentity(config.ClusterID, config.Self, raft.None), membership: getInitialMembership()}, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	if err := CheckForeignFiles(config.FileSystem, config.Directory); err != nil {
		return nil, err
	}
	if err := quarantineReplica(config.FileSystem, config.Directory); err != nil {
		return nil, err
	}
	identity = newIdentity(config.ClusterID, config.Self, raft.None)
	if err := writeIdentity(config.FileSystem, config.Directory, identity); err != nil {
		return nil, err
	}
	return openDirectory(config, identity)
}

func openDirectory(config *Config, identity *consensuspb.Identity) (*durableState, error) {
	s := &durableState{
		identity:   identity,
		membership: getInitialMembership(),
		store:      snapshot.Store{FileSystem: config.FileSystem, RootDirectory: config.Directory, RelativePath: snapshotDirectory},
	}
	// The previous process may have ended between the identity's rename and its sync.
	err := config.FileSystem.SyncDirectory(path.Join(config.Directory, consensusDirectory))
	if err != nil {
		return nil, err
	}
	s.marker, err = readMarker(config)
	if err != nil {
		return nil, err
	}
	s.latestSnapshot, s.obsoleteSnapshots, err = s.store.Open()
	if err != nil {
		return nil, err
	}
	if s.latestSnapshot != nil {
		s.membership, err = decodeMembership(s.latestSnapshot.Membership)
		if err != nil {
			return nil, err
		}
	}
	s.log, err = wal.Open(wal.Config{
		FileSystem: config.FileSystem, Directory: path.Join(config.Directory, logDirectory),
		SegmentBytes: config.SegmentBytes, DiskBytes: config.DiskBytes, AllowsUnsyncedTail: true,
	})
	if err != nil {
		return nil, err
	}
	s.hardState = decodeHardState(s.log.GetHardState())
	s.diskState = s.compareWithMarker()
	if s.diskState == diskStale {
		// The evidence must not depend on the log, which reconcileLog may change.
		err = s.writeMarker(markerStale)
	}
	if err == nil {
		err = s.reconcileLog()
	}
	if err == nil {
		s.conversionIndex, err = discardEarlierEntries(config, s.log)
	}
	if err == nil && s.diskState == diskCurrent && !s.log.HasUnsyncedRecoveredTail() {
		// A crash may have come between a sync and the marker. Raft acknowledges what it finds on the
		// disk without another write.
		err = s.writeMarker(s.marker.stored.Kind)
	}
	if err != nil {
		_ = s.closeFiles()
		return nil, err
	}
	return s, nil
}

func (s *durableState) closeFiles() error { return errors.Join(s.log.Close(), s.marker.closeFile()) }

func (s *durableState) writeMarker(kind markerKind) error {
	return s.marker.writeRecord(buildMarkerRecord(kind, s.identity.RaftId, decodeHardState(s.log.GetHardState()), getLastPosition(s.log)))
}

func (s *durableState) compareWithMarker() consensuspb.DiskState {
	record := s.marker.stored
	hasVote := s.hardState.term > record.Term || s.hardState.term == record.Term && (record.Vote == raft.None || record.Vote == s.hardState.vote)
	hasEntry := record.LastIndex <= s.latestSnapshot.GetIndex() || containsPosition(s.log, logPosition{record.LastTerm, record.LastIndex})
	switch {
	case s.identity.RaftId == raft.None:
		return diskEmpty
	case record.Kind == markerAbsent:
		return diskUnverified
	case record.Kind != markerStale && record.RaftID == s.identity.RaftId && hasVote && hasEntry:
		return diskCurrent
	default:
		return diskStale
	}
}

// reconcileLog makes the log and the hard state agree with the snapshot and with each other.
func (s *durableState) reconcileLog() error {
	base := getSnapshotPosition(s.latestSnapshot)
	if firstIndex := s.log.GetFirstIndex(); firstIndex > base.index+1 {
		return fmt.Errorf("%w: the log starts at index %d, but the snapshot ends at index %d", platform.ErrCorrupt, firstIndex, base.index)
	}
	if !containsPosition(s.log, base) {
		// The process ended between publishing a downloaded snapshot and resetting the log. The
		// snapshot is committed, so no entry that follows a conflict with it can be.
		if err := resetLog(s.log, s.marker, base); err != nil {
			return err
		}
	}
	last := getLastPosition(s.log)
	if s.hardState.commit > last.index {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", platform.ErrCorrupt, s.hardState.commit, last.index)
	}
	if s.hardState.term < last.term {
		s.hardState.term, s.hardState.vote = last.term, sentinelVote
	}
	s.hardState.commit = max(s.hardState.commit, base.index)
	return s.inferCommitIndex(last.index)
}

// inferCommitIndex restores what a commit index that is stored lazily may have lost: a leader proposes
// a configuration change only after the previous one is committed. Without this, a node could campaign
// in a configuration that is two changes old, whose quorums need not intersect the current ones.
func (s *durableState) inferCommitIndex(lastIndex uint64) error {
	var previousChangeIndex uint64
	for index := s.hardState.commit + 1; index <= lastIndex; {
		entries, err := s.log.GetEntries(index, lastIndex+1, maxApplyBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.GetType() != raftpb.EntryNormal {
				s.hardState.commit = max(s.hardState.commit, previousChangeIndex)
				previousChangeIndex = entry.GetIndex()
			}
		}
		index += uint64(len(entries))
	}
	return nil
}

func containsPosition(log *wal.Log, expected logPosition) bool {
	term, err := log.GetTerm(expected.index)
	return err == nil && term == expected.term
}

// getPosition requires an index from the log's base to its last entry.
func getPosition(log *wal.Log, index uint64) logPosition {
	term, err := log.GetTerm(index)
	if err != nil {
		panic(fmt.Sprintf("consensus: term of index %d: %v", index, err))
	}
	return logPosition{term: term, index: index}
}

func getLastPosition(log *wal.Log) logPosition { return getPosition(log, log.GetLastIndex()) }

func resetLog(log *wal.Log, marker *marker, base logPosition) error {
	if err := marker.lowerPosition(base); err != nil {
		return err
	}
	return log.Reset(base.index, base.term)
}

// MarkDiskCurrent records the operator's statement that the disk of a stopped node holds everything that the
// node ever acknowledged. The next Open during the same boot joins the group at once. If the statement
// is false, the group can lose commits.
//
// MarkDiskCurrent uses the fields ClusterID, Self, FileSystem, Directory, MarkerFileSystem, MarkerPath and BootID.
func MarkDiskCurrent(config Config) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("vouch for %s: %w", config.Directory, err)
		}
	}()
	config.applyDefaults()
	if err := config.validateIdentity(); err != nil {
		return err
	}
	identity, err := readIdentity(config.FileSystem, config.Directory, config.ClusterID, config.Self)
	if errors.Is(err, fs.ErrNotExist) || err == nil && identity.RaftId == raft.None {
		return errors.New("the directory holds no replica; an empty node rejoins once its group has a leader, which needs three disks with data: " +
			"vouch for those, or restore a backup if fewer are left; 'reprise node init' is only for a group that has never had a leader")
	} else if err != nil {
		return err
	}
	state, err := openDirectory(&config, identity)
	if err != nil {
		return err
	}
	return errors.Join(state.writeMarker(markerSetByOperator), state.closeFiles())
}
