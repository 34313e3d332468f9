package engine

import (
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// ValueScanner passes each address and stored value of a data store to visit.
type ValueScanner func(visit func(address, stored []byte)) error

// Export passes the rows of a sealed state to add. It fails if the cluster was not settled.
func (s *State) Export(scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	header := s.exportHeader()
	header.Placement = s.handover.ExportPlacement()
	return s.exportShards(header, nil, scanValues, add)
}

// exportShards is Export for the rows of shards, unless that is nil. scanValues must visit their values. It reads no record
// without a part in them. Timers, locks and queues follow from the rows. Subscriptions, copies and restore items belong to no shard.
func (s *State) exportShards(header *exportpb.Header, shards *keyspace.ShardSet, scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	s.registry.FlushRecords()
	e := core.NewExporter(header, shards, add)
	e.RecordError(scanValues(func(address, stored []byte) { accounts.ExportValue(e, address, stored) }))
	s.channel.ExportMessages(e)
	s.home.ExportTransactions(e)
	s.holds.ExportParticipations(e)
	if shards == nil {
		s.channel.ExportSubscriptions(e)
	}
	s.channel.ExportSubscribers(e)
	s.children.ExportScheduledStarts(e)
	s.restoration.ExportConfirmations(e)
	if shards == nil {
		s.restoration.ExportRestoreItems(e)
	}
	return e.FinishExport()
}

func (s *State) exportHeader() *exportpb.Header {
	root := s.shared.Root
	header := &exportpb.Header{
		FormatVersion: formatversion.Latest, Group: uint32(s.shared.Group), GroupCount: uint32(s.shared.ShardMap.GetGroupCount()),
		Time: root.Time, MonotonicTime: root.MonotonicTime, Clock: root.Clock,
		Sequence: root.Sequence, PublicationSequence: root.PublicationSequence, AbortCount: root.AbortCount,
		HistorySequence: root.HistorySequence, HistoryHash: root.HistoryHash,
		LastVersion2HistorySequence: root.LastVersion2HistorySequence, BackupEpoch: root.BackupCut.GetEpoch(),
		Restorations: s.restoration.ExportRestorations(),
	}
	for _, stream := range root.Streams {
		header.Streams = append(header.Streams, &exportpb.Stream{LastSent: stream.LastSent, LastReceived: stream.LastReceived})
	}
	if root.ShardMap != nil {
		header.ShardMap = &exportpb.ShardMap{Epoch: root.ShardMap.Epoch, Groups: root.ShardMap.Groups, RemovedGroups: root.ShardMap.RemovedGroups}
	}
	s.catalog.ExportHeader(header)
	return header
}
