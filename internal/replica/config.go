package replica

import (
	"io"
	"log/slog"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Config is the environment of a replica.
type Config struct {
	// IsPreferredLeader makes a leader without this flag hand over to the replica, unless its other costs outweigh that.
	IsPreferredLeader bool

	ClusterID  string
	Self       platform.NodeID
	GroupCount int
	// Settings, Endpoints and Fingerprints, by endpoint name, are those of the node's topology file.
	Settings     topology.Settings
	Endpoints    []*enginepb.EndpointDeclaration
	Fingerprints map[string]topology.Fingerprint
	// Archive is that of the file too. OpenStore does not block, and is needed only if the group has an archive.
	Archive   topology.Archive
	OpenStore func(url string) (platform.ObjectStore, error)
	// StoreShardMap is nil if Directory is known to have the shard map of GroupCount. Otherwise the replica calls it
	// once it has verified that.
	StoreShardMap func() error
	// ListTopologyConflicts, unless nil, returns the nodes that Network has recently refused for their topology.
	ListTopologyConflicts func() []topology.Conflict
	// ListAddedGroups, unless nil, returns the groups of the node's topology that the cluster was not created with, and that are not retired.
	ListAddedGroups func() []int
	// ListUnusedDeployments is that of leader.Config. It calls done on the state stage.
	ListUnusedDeployments func(done func(ids []string))

	Stages platform.Stages
	// Loop and Network are those of the state stage, to which Executor is confined.
	Loop     platform.Loop
	Network  platform.Network
	Executor platform.Executor
	// SchedulingExecutor and Fetcher are called on the scheduling stage, and call back on it.
	SchedulingExecutor platform.Executor
	Fetcher            platform.Fetcher
	Logger             *slog.Logger
	// Observer is nil outside the simulator.
	Observer Observer
	// AddressHashBits is zero outside the simulator; see engine.State.SetAddressHashBits.
	AddressHashBits int
	// Statistics may be nil.
	Statistics *Statistics

	FileSystem platform.FileSystem
	Directory  string
	Engine     kv.Engine
	// ReportStalledLeader is that of consensus.Config.
	ReportStalledLeader func(isStalled bool)
	// MapFile, unless it is nil, lets the state stage read the cached rows of segments without a system call.
	MapFile platform.FileMapper
	// PaceSnapshot, unless nil, wraps the destination of each memory dump.
	PaceSnapshot func(io.Writer) io.Writer
	// DataCacheBytes is datastore.Config.CacheBytes.
	DataCacheBytes int
	// MemoryBytes is the memory that the node may use, and DiskBytes the size of the file system of Directory. Zero means unknown.
	MemoryBytes, DiskBytes int
	// SegmentBytes is the size of a log segment. Zero selects the default.
	SegmentBytes int64
	// The marker is a file that survives a crash of the process, and is ignored once BootID has changed.
	MarkerFileSystem   platform.FileSystem
	MarkerPath, BootID string
}

func (c *Config) getMemoryLimits() admission.MemoryLimits {
	return admission.NewMemoryLimits(c.MemoryBytes).AddDisk(c.DiskBytes).SetTransactionCount(c.Settings.MaxOpenTransactions)
}

// environment is the part of Config that most components need.
type environment struct {
	self   platform.NodeID
	loop   platform.Loop
	logger *slog.Logger
}
