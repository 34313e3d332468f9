package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func (s upgradeService) GetUpgradeStatus(ctx context.Context, _ *reprisev1.GetUpgradeStatusRequest) (*reprisev1.UpgradeStatus, error) {
	if converted := s.upgrade.conversion.Load(); converted != nil && converted.status != nil {
		return s.describeUpgrade(*converted.status), nil
	}
	status, err := queryReplica(ctx, s.node, (*replica.Replica).GetUpgradeStatus)
	return server.EncodeResult(s.describeUpgrade(status), err)
}

func (s upgradeService) AdvanceUpgrade(ctx context.Context, request *reprisev1.AdvanceUpgradeRequest) (*reprisev1.UpgradeStatus, error) {
	change := &enginepb.PhaseChange{
		Phase: enginepb.UpgradePhase(request.Phase), Attempt: request.Attempt, Timeout: request.TimeoutMicros,
		IsClusterDraining: request.IsClusterDraining, ConvertedHashes: request.ConvertedHashes,
		ReadOnlyEndpoints: s.listEndpoints(func(readOnly *bool) bool { return readOnly != nil && *readOnly }),
	}
	groups := make([]engine.Damage, len(request.Damage))
	for group, damage := range request.Damage {
		groups[group].HasSuspectCounter = damage.HasSuspectCounter
		for _, read := range damage.Reads {
			id := engine.ReadID{Digest: read.Digest, Transaction: read.Transaction, Home: read.Home, Operation: read.Operation}
			groups[group].Reads = append(groups[group].Reads, engine.SuspectRead{ReadID: id, ValueHash: read.ValueHash})
		}
	}
	status, err := s.advanceUpgrade(ctx, change, nil, groups)
	return server.EncodeResult(s.describeUpgrade(status), err)
}

func (n *node) advanceUpgrade(
	ctx context.Context, change *enginepb.PhaseChange, hold *enginepb.UpgradeHold, damage []engine.Damage,
) (replica.UpgradeStatus, error) {
	return callReplica(ctx, n, outcomeUnknown, func(r *replica.Replica, done func(replica.UpgradeStatus, *reprisev1.Error)) {
		r.AdvanceUpgrade(change, hold, damage, replicaapi.ConvertError(done))
	})
}

func (n *node) describeUpgrade(own replica.UpgradeStatus) *reprisev1.UpgradeStatus {
	status := &reprisev1.UpgradeStatus{
		MaxFormatVersion: formatversion.Latest, ActiveFormatVersion: own.FormatVersion,
		Phase: reprisev1.UpgradePhase(own.Change.GetPhase()), Attempt: own.Change.GetAttempt(), Commit: n.upgrade.commit.Load(),
		IsHeld: own.IsHeld, HasSuspectKeys: own.HasSuspectKeys, IsHistoryConverted: own.IsHistoryConverted,
		OpenTransactionCount: uint64(own.OpenTransactionCount), Failure: own.Failure, UnsettledWork: own.UnsettledWork,
		EndpointsWithoutReadOnly: n.listEndpoints(func(readOnly *bool) bool { return readOnly == nil }),
		Damage: &reprisev1.Damage{
			HasSuspectCounter: own.Damage.HasSuspectCounter, QuarantinedKeyCount: uint64(own.Damage.QuarantinedKeyCount),
			ReaderCount: uint64(len(own.Change.GetReaders())),
		},
	}
	for _, stream := range own.Streams {
		status.SentChunks, status.ReceivedChunks = append(status.SentChunks, stream.LastSent), append(status.ReceivedChunks, stream.LastReceived)
	}
	for _, read := range own.Damage.Reads {
		status.Damage.Reads = append(status.Damage.Reads, &reprisev1.SuspectRead{
			Digest: read.Digest, Transaction: read.Transaction, Home: read.Home, Operation: read.Operation, ValueHash: read.ValueHash,
		})
	}
	if converted := n.upgrade.conversion.Load(); converted != nil && converted.attempt == status.Attempt && own.Change.GetPhase() >= engine.PhaseSealed {
		status.ConvertedHash = converted.hash
		if converted.err != nil {
			status.Failure = converted.err.Error()
		}
	}
	return status
}
