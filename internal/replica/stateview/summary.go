package stateview

import (
	"bytes"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Summary holds the parts of the state whose size does not depend on the transactions. Nothing that it refers to is
// ever modified, so successive summaries share what has not changed.
type Summary struct {
	Time  int64
	Usage engine.Usage
	// Streams is indexed by group.
	Streams     []StreamPosition
	BackupEpoch uint64
	// AwaitsResumption is engine.State.AwaitsResumption.
	AwaitsResumption bool
	// FirstUnarchivedAbortNumber and AbortCount are the results of the engine.State's methods.
	FirstUnarchivedAbortNumber, AbortCount int64
	Configuration                          *enginepb.Configuration
	Exclusion                              *enginepb.Exclusion
	// IsQuiesced is the result of engine.State.IsQuiesced.
	IsQuiesced bool
	HasBacklog bool
	// MayRequestIntents is the result of engine.State.MayRequestIntents.
	MayRequestIntents bool
	ShardMap          *keyspace.ShardMap
	// HasSeenMove and frozenShards are the results of the engine.State's methods.
	HasSeenMove  bool
	frozenShards *keyspace.ShardSet
	// The map has ShareCount groups that are not removed, of which ShareIndex precede this one.
	ShareIndex, ShareCount int
	group                  int

	nextTimerTime, monotonicTimerDelay int64
	deployments                        []Deployment
	routes                             map[route]uint32
}

// StreamPosition has the fields of enginepb.Stream, and engine.State.GetLastHandled.
type StreamPosition struct {
	LastSent, LastAcknowledged, LastReceived, LastHandled uint64
	UnacknowledgedBytes                                   int
	IntentFloor                                           uint64
}

// Deployment is what running a program needs to know about its deployment.
type Deployment struct {
	Digest            []byte
	Number            uint32
	IsPaused          bool
	ChecksUsedMembers bool
}

type route struct {
	kind programpb.TaskKind
	name string
}

// GetDeployment returns a deployment whose Number is zero if none has the given number.
func (s *Summary) GetDeployment(number uint32) Deployment {
	// The latest deployment has most of the work.
	for i := len(s.deployments) - 1; i >= 0; i-- {
		if s.deployments[i].Number == number {
			return s.deployments[i]
		}
	}
	return Deployment{}
}

// CheckShard returns a redirect if the writes of the next entry to shard are void.
func (s *Summary) CheckShard(shard int) *request.Error {
	epoch := s.ShardMap.GetEpoch()
	if owner := s.ShardMap.GetGroup(shard); owner != s.group {
		return request.NewRedirect(epoch, "shard %d belongs to group %d, not %d, in epoch %d of the shard map", shard, owner, s.group, epoch)
	}
	if s.frozenShards != nil && s.frozenShards.Contains(shard) {
		return request.NewRedirect(epoch, "shard %d is moving from group %d to another", shard, s.group)
	}
	return nil
}

func (s *Summary) copyShardMap(state *engine.State) {
	s.HasSeenMove, s.frozenShards, s.group = state.HasSeenMove(), nil, state.GetGroup()
	if frozen := state.GetFrozenShards(); frozen != nil {
		s.frozenShards = new(*frozen)
	}
	if s.ShardMap == state.GetShardMap() {
		return
	}
	s.ShardMap = state.GetShardMap()
	groups := s.ShardMap.ListGroups()
	s.ShareIndex, s.ShareCount = max(0, slices.Index(groups, s.group)), len(groups)
}

// FindRoute is engine.State.FindRoute.
func (s *Summary) FindRoute(kind programpb.TaskKind, name string) uint32 {
	return s.routes[route{kind, name}]
}

// HasDueTimer reports whether the next entry would fire a timer if it had the given Time and ElapsedTime.
func (s *Summary) HasDueTimer(entryTime, elapsedTime int64) bool {
	return s.nextTimerTime <= entryTime || s.monotonicTimerDelay <= elapsedTime
}

func (s *Summary) copyDeployments(state *engine.State) {
	s.deployments, s.routes = nil, map[route]uint32{}
	addRoutes := func(kind programpb.TaskKind, names []string) {
		for _, name := range names {
			s.routes[route{kind, strings.Clone(name)}] = state.FindRoute(kind, name)
		}
	}
	for _, deployment := range state.GetDeployments() {
		s.deployments = append(s.deployments, Deployment{
			Digest: bytes.Clone(deployment.Digest), Number: deployment.Number,
			IsPaused:          state.IsPaused(deployment.Number),
			ChecksUsedMembers: deployment.Manifest.ChecksUsedMembers,
		})
		addRoutes(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)
	}
}

// HasArchive reports whether requests with effects wait for an archive.
func (s *Summary) HasArchive() bool { return s.Configuration.GetArchiveUrl() != "" }
