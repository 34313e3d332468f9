package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/node/fetch"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// configuration is the immutable result of the latest attempt to load the topology file.
type configuration struct {
	endpoints map[string]topology.Endpoint
	secretReading
	// settings has the replicated settings of that file, and the others as the node started with them.
	settings topology.Settings
	archive  topology.Archive
	// hash covers endpoints.
	hash string
	// alarm, unless empty, says why the node does not run as the file describes.
	alarm string
	// replaced is closed when the next configuration is published.
	replaced chan struct{}
}

// newSuccessor returns a copy of c that may be modified until it is published.
func (c *configuration) newSuccessor() *configuration {
	next := *c
	next.replaced = make(chan struct{})
	return &next
}

// getAlarm returns "" if the node runs as its files describe.
func (c *configuration) getAlarm() string { return cmp.Or(c.alarm, c.failure) }

// newConfiguration reads the secrets and certificates of endpoints.
func newConfiguration(endpoints map[string]topology.Endpoint, settings topology.Settings, archive topology.Archive) (*configuration, error) {
	hash := sha256.New()
	secrets, err := topology.ReadSecrets(endpoints)
	if err != nil {
		return nil, err
	}
	if len(endpoints) > 0 {
		if err := json.NewEncoder(hash).Encode(endpoints); err != nil {
			return nil, err
		}
	}
	return &configuration{
		endpoints: endpoints, secretReading: secretReading{secrets: secrets}, settings: settings, archive: archive,
		hash: fmt.Sprintf("%.4x", hash.Sum(nil)), replaced: make(chan struct{}),
	}, nil
}

// watchConfiguration reloads the topology file at each Config.ReloadSignal, and the secret files when they change, until
// ctx ends. The topology file is not watched, because one that is partly written can be valid and lack endpoints.
func (n *node) watchConfiguration(ctx context.Context) {
	var watcher secretWatcher
	for {
		previous := n.configuration.Load()
		var next *configuration
		select {
		case <-ctx.Done():
			return
		case <-n.config.ReloadSignal:
			next = n.reloadTopology(previous)
		case <-time.After(getSecretCheckDelay()):
			next = watcher.checkFiles(previous)
			if next == nil {
				continue
			}
			n.config.Logger.Info("the secret files of the endpoints have changed")
		}
		if alarm := next.getAlarm(); alarm != "" {
			n.config.Logger.Error("the topology file is not in effect", "cause", alarm)
		}
		n.configuration.Store(next)
		close(previous.replaced)
	}
}

func (n *node) reloadTopology(previous *configuration) *configuration {
	next, err := n.loadConfiguration()
	if err != nil {
		next = previous.newSuccessor()
		next.alarm = "keeping the previous endpoints: " + err.Error()
	} else {
		n.config.Logger.Info("reloaded the endpoints", "endpoint_count", len(next.endpoints), "hash", next.hash)
	}
	return next
}

func (n *node) loadConfiguration() (*configuration, error) {
	loaded, err := topology.Load(n.config.TopologyPath)
	if err != nil {
		return nil, err
	}
	running := n.config.Topology
	if loaded.ClusterID != running.ClusterID || loaded.GetInitialGroupCount() != running.GetInitialGroupCount() {
		return nil, fmt.Errorf("%s has cluster_id %q and %d initial groups, expected %q and %d",
			n.config.TopologyPath, loaded.ClusterID, loaded.GetInitialGroupCount(), running.ClusterID, running.GetInitialGroupCount())
	}
	settings := running.Settings
	settings.Retention, settings.AttestationTimeout = loaded.Settings.Retention, loaded.Settings.AttestationTimeout
	next, err := newConfiguration(loaded.Endpoints, settings, loaded.Archive)
	if err == nil && loaded.Settings != settings {
		next.alarm = "the [settings] of " + n.config.TopologyPath + " have changed, which takes effect at a restart"
	}
	return next, err
}

// followConfiguration gives fetcher and target each configuration after current, until ctx ends.
func (n *node) followConfiguration(
	ctx context.Context, current *configuration, fetcher *fetch.Client, target *instance,
) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-current.replaced:
		}
		next := n.configuration.Load()
		current = next
		activate, err := fetcher.PrepareEndpoints(next.endpoints, next.secrets)
		if err != nil {
			n.config.Logger.Error("keeping the previous endpoints", "error", err)
			continue
		}
		// The node votes for a declaration only once it has the secrets for it.
		scheduling := target.loop.GetStage(platform.StageScheduling)
		scheduling.Post(func() {
			activate()
			fingerprints := fetcher.GetFingerprints()
			scheduling.PostTo(platform.StageState, func() {
				target.replica.SetFileConfiguration(topology.DeclareEndpoints(next.endpoints), fingerprints, next.settings, next.archive)
			})
		})
	}
}
