package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Peers refuse a process whose address is not that of its slot, so its replica can affect none of them. This file keeps
// such a process from creating a replica and from retiring its slot's certificate, and tells the operator why.

const (
	acceptancePollInterval = 50 * time.Millisecond
	acceptanceCallTimeout  = 5 * time.Second
	// acceptanceLogInterval limits the log of a waiting node, whose reason changes with the errors of its calls.
	acceptanceLogInterval = 10 * time.Second
)

// errNotAccepted is the state of a data directory without a replica, until a majority has accepted this process.
var errNotAccepted = fmt.Errorf("%s; waiting for %d nodes with data to accept this one", consensus.EmptyDiskReason, platform.Majority)

// acceptance has the answers of the group's other nodes to this process. It is safe for concurrent use.
type acceptance struct {
	mutex sync.Mutex
	// isAcceptedBy and callErrors are indexed by slot. The latter has the result of the latest call.
	isAcceptedBy [platform.GroupSize]bool
	callErrors   [platform.GroupSize]error
}

func (a *acceptance) recordCall(slot int, isAccepted bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isAcceptedBy[slot], a.callErrors[slot] = isAccepted, err
}

// getError returns nil once a majority of the group has accepted this process, and keyspace.ErrShardMapMismatch if a
// majority has other groups. Any other result wraps errNotAccepted.
func (a *acceptance) getError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var acceptedCount int
	var mismatches []error
	var cause error
	for slot, err := range a.callErrors {
		if a.isAcceptedBy[slot] {
			acceptedCount++
		}
		if rpc.IsGroupMismatchError(err) {
			mismatches = append(mismatches, err)
		}
		if cause == nil || topology.IsForeignAddressError(err) {
			cause = err
		}
	}
	switch {
	case acceptedCount >= platform.Majority:
		return nil
	case len(mismatches) >= platform.Majority:
		return fmt.Errorf("%w: %w", keyspace.ErrShardMapMismatch, mismatches[0])
	case cause != nil:
		return fmt.Errorf("%w; %w", errNotAccepted, cause)
	}
	return errNotAccepted
}

// requestAcceptance asks the peers until a majority has accepted this process, or ctx ends. A node that has a replica does
// not wait for the result, and only logs a refusal of its address.
func (n *node) requestAcceptance(ctx context.Context) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for offset := 1; offset < platform.GroupSize; offset++ {
		peer := platform.NodeID{Group: n.config.Self.Group, Slot: (n.config.Self.Slot + offset) % platform.GroupSize}
		callers.Go(func() { n.requestAcceptanceFromPeer(ctx, peer) })
	}
}

// requestAcceptanceFromPeer waits until peer is a member, because new machines with the same edited file accept each other.
func (n *node) requestAcceptanceFromPeer(ctx context.Context, peer platform.NodeID) {
	hasLoggedRefusal := false
	for delay := acceptancePollInterval; n.acceptance.getError() != nil; delay = min(2*delay, restartDelay) {
		callContext, cancel := context.WithTimeout(ctx, acceptanceCallTimeout)
		version, err := routing.GetNodeClient(n.router, peer, reprisev1connect.NewUpgradeServiceClient).GetNodeVersion(callContext, &reprisev1.GetNodeVersionRequest{})
		cancel()
		if err != nil {
			err = fmt.Errorf("call node %v: %w", peer, err)
		}
		if topology.IsForeignAddressError(err) && !hasLoggedRefusal {
			hasLoggedRefusal = true
			n.config.Logger.Error("a peer refuses the calls of this process", "error", err)
		}
		isMember := version.GetActiveFormatVersion() != 0 // See getActiveFormatVersion.
		n.acceptance.recordCall(peer.Slot, isMember, err)
		if isMember || !contexttime.Sleep(ctx, delay) {
			return
		}
	}
}

// checkSlotOwnership returns an error if this process must not run a replica.
func (n *node) checkSlotOwnership() error {
	registered := n.getClusterAddresses().GetNode(n.config.Self)
	if !registered.HasSameAddresses(n.addresses) {
		return errors.New(n.describeForeignAddress(registered.Client))
	}
	if err := n.checkOwnCertificate(); err != nil || registered.Generation != 0 {
		return err
	}
	if hasReplica, err := consensus.HasReplica(disk.OS{}, n.config.DataDirectory); err != nil || hasReplica {
		return nil // Opening the replica reports err.
	}
	return n.acceptance.getError()
}

// waitUntilSlotIsOwned returns the error of ctx, or one after which the node must exit.
func (n *node) waitUntilSlotIsOwned(ctx context.Context) error {
	nextLogTime := time.Now().Add(restartDelay) // An ordinary acceptance takes less.
	for loggedReason, hasWaited := "", false; ctx.Err() == nil; hasWaited = true {
		changed := n.registryStore.GetChangeSignal()
		err := n.checkSlotOwnership()
		n.ownsSlot.Store(err == nil)
		if err == nil && hasWaited {
			n.lastFailure.Store(nil)
		}
		if err == nil || errors.Is(err, keyspace.ErrShardMapMismatch) {
			return err
		}
		n.lastFailure.Store(&err)
		if err.Error() != loggedReason && (!errors.Is(err, errNotAccepted) || time.Now().After(nextLogTime)) {
			loggedReason, nextLogTime = err.Error(), time.Now().Add(acceptanceLogInterval)
			n.config.Logger.Warn("not running a replica", "cause", err)
		}
		select {
		case <-ctx.Done():
		case request := <-n.initializationRequests:
			request <- initializeLockedDirectory(n.config)
		case <-changed:
		case <-time.After(acceptancePollInterval):
		}
	}
	return ctx.Err()
}
