package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// ValueScanner passes each address and stored value of a data store to visit.
type ValueScanner func(visit func(address, stored []byte)) error

// Export passes the rows of a sealed state to add. It fails if the cluster was not settled.
func (s *State) Export(scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	return s.ExportShard(tables.AllShards, scanValues, add)
}

// ExportShard is Export for the rows of one shard, whose values scanValues must visit. It reads no record without a part in
// that shard. Timers, locks and queues follow from the rows. Subscriptions, copies and restore items belong to no shard.
func (s *State) ExportShard(shard int, scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	s.registry.FlushRecords()
	e := core.NewExporter(s.exportHeader(), shard, add)
	e.RecordError(scanValues(func(address, stored []byte) { accounts.ExportValue(e, address, stored) }))
	s.participant.ExportQuarantinedKeys(e)
	s.channel.ExportMessages(e)
	s.home.ExportTransactions(e)
	s.holds.ExportParticipations(e)
	if shard == tables.AllShards {
		s.channel.ExportSubscriptions(e)
	}
	s.channel.ExportSubscribers(e)
	s.children.ExportScheduledStarts(e)
	if shard == tables.AllShards {
		s.restoration.ExportRestoreItems(e)
	}
	return e.FinishExport()
}

// RemoveShard deletes from a settled state what ExportShard exports, and everything that follows from it. It ends no
// transaction and answers no request. What a removed transaction holds in other shards stays, with target as its home.
func (s *State) RemoveShard(shard, target int, scanValues ValueScanner) error {
	var addresses [][]byte
	if err := scanValues(func(address, _ []byte) { addresses = append(addresses, bytes.Clone(address)) }); err != nil {
		return err
	}
	s.registry.FlushRecords()
	s.beginEntry()
	s.home.RemoveShard(shard, func(p *holds.Participation, removesTransaction bool) {
		s.participant.RemoveShardHolds(p, shard, target, removesTransaction)
	})
	s.participant.RemoveShard(shard)
	s.endEntry()
	for _, address := range addresses {
		s.shared.Data.Put(address, nil)
	}
	return nil
}

func (s *State) exportHeader() *exportpb.Header {
	root := s.shared.Root
	header := &exportpb.Header{
		FormatVersion: formatversion.Latest, Group: uint32(s.shared.Group), GroupCount: uint32(s.shared.GroupCount),
		Time: root.Time, MonotonicTime: root.MonotonicTime, Clock: root.Clock,
		Sequence: root.Sequence, PublicationSequence: root.PublicationSequence,
		HistorySequence: root.HistorySequence, HistoryHash: root.HistoryHash,
		LastVersion2HistorySequence: root.LastVersion2HistorySequence, BackupEpoch: root.BackupCut.GetEpoch(),
		Restorations: s.restoration.ExportRestorations(),
	}
	for _, stream := range root.Streams {
		header.Streams = append(header.Streams, &exportpb.Stream{LastSent: stream.LastSent, LastReceived: stream.LastReceived})
	}
	if root.ShardMap != nil {
		header.ShardMap = &exportpb.ShardMap{Epoch: root.ShardMap.Epoch, Groups: root.ShardMap.Groups}
	}
	s.catalog.ExportHeader(header)
	return header
}
