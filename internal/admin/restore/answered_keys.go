package restore

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// answeredKeyAge is how long before the backup a service's list may begin without yielding orphans.
	answeredKeyAge = 10 * time.Minute
	blockTimeTag   = 2*wire.TagStride + wire.VarintTag
)

func (s *Source) newRestoreOptions(group int) *engine.RestoreOptions {
	options := &engine.RestoreOptions{BackupID: s.ID, OriginClusterID: clusterid.GetOrigin(s.ClusterID), HistorySequence: s.Groups[group].HistorySequence}
	options.WasRestored = s.ClusterID != options.OriginClusterID
	for _, other := range s.GetLayout().ListGroups() {
		partTime := s.Groups[other].TimeMicros
		options.EarliestTime, options.BackupTime = min(cmp.Or(options.EarliestTime, partTime), partTime), max(options.BackupTime, partTime)
	}
	return options
}

// addAnsweredKeys adds the keys in an encoded block of the history to options, unless the block is older than answeredKeyAge.
func addAnsweredKeys(options *engine.RestoreOptions, encoded []byte) error {
	reader := wire.NewReader(encoded)
	for reader.Next() && reader.Tag != blockTimeTag {
	}
	if options.IsExact || int64(reader.Number) < options.EarliestTime-answeredKeyAge.Microseconds() {
		return nil
	}
	var block historypb.Block
	if err := block.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	outcomes := historyhash.ListOutcomes(&block)
	for index, encodedAudit := range block.Audits[:min(len(block.Audits), len(outcomes))] {
		var audit historypb.Audit
		if err := audit.UnmarshalVTUnsafe(encodedAudit); err != nil {
			return err
		}
		options.AddAnsweredKeys(keyspace.TrimStage(outcomes[index].Id), audit.Record)
	}
	return nil
}
