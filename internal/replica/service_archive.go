package replica

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// archiveWaitTimeout ends a wait, which its client then repeats. It bounds the waits whose clients have gone.
	archiveWaitTimeout    = 2 * time.Second
	maxArchiveWaiterCount = 1 << 16
	// overdueNotificationInterval limits the passes over all watchers of outcomes.
	overdueNotificationInterval = time.Second
)

// ArchiveService lets clients wait for the archive.
type ArchiveService struct{ host *archiveHost }

type archiveWaiter struct {
	index    uint64
	deadline time.Duration
	done     func(struct{}, *request.Error)
}

// WaitForArchive answers once the archive's cut has every entry that was committed before the call.
func (s *ArchiveService) WaitForArchive(done func(struct{}, *request.Error)) {
	h := s.host
	runAfterReadIndex(h.leadership, done, func() {
		switch latest := h.getLatestPoint(); {
		case h.url == "" && h.machine.state.GetConfiguration() != nil:
			done(struct{}{}, request.NewError(request.FailedPrecondition, "group %d has no archive; add [archive] to the topology", h.self.Group))
		case latest == nil || !h.IsLeading():
			done(struct{}{}, request.NewError(request.Unavailable, "node %v does not archive the log of its group yet", h.self))
		case h.waiters.Len() >= maxArchiveWaiterCount:
			done(struct{}{}, request.NewError(request.Unavailable, "%d calls wait for the archive, which is the limit", maxArchiveWaiterCount))
		default:
			h.waiters.Push(archiveWaiter{latest.Index, h.loop.Now() + archiveWaitTimeout, done})
			h.leadership.leader.AwaitArchiveEpoch()
		}
	})
}

// UsesOnlyStore reports whether the group is known to use no other archive than that at url, which may be empty.
func (s *ArchiveService) UsesOnlyStore(url string) bool {
	h := s.host
	if h.machine.state == nil || h.machine.state.GetConfiguration() == nil {
		return h.record.latest.url == "" || storeurl.HasSameStore(h.record.latest.url, url)
	}
	return h.url == "" || storeurl.HasSameStore(h.url, url)
}

func (h *archiveHost) answerWaiters(cutIndex uint64) {
	for h.waiters.Len() > 0 && h.waiters.Peek().index <= cutIndex {
		h.waiters.Pop().done(struct{}{}, nil)
	}
}

func (h *archiveHost) expireWaiters() {
	for h.waiters.Len() > 0 && (!h.IsLeading() || h.loop.Now() >= h.waiters.Peek().deadline) {
		// Every token may wait, so the cause is left to the alarm.
		cause := fmt.Errorf("the archive has not caught up within %v; see 'reprise cluster status'", archiveWaitTimeout)
		h.waiters.Pop().done(struct{}{}, h.leadership.newUnavailableError(cause))
	}
}

// notifyOverdueWatchers ends the long polls for the outcomes that the archive has delayed for engine.MaxArchiveWait.
func (h *archiveHost) notifyOverdueWatchers() {
	state, now := h.machine.state, h.loop.Now()
	if h.IsLeading() && now >= h.nextNotificationTime && state.GetLongestArchiveWait() == engine.ArchiveWaitOverdue {
		h.nextNotificationTime = now + overdueNotificationInterval
		h.leadership.watchers.notifyMatching(func(id string) bool { return state.GetArchiveWait(id) == engine.ArchiveWaitOverdue })
	}
}

// checkArchiveWait returns the error of a repeatable write whose answer would show an unarchived abort of the transaction id.
func checkArchiveWait(state *engine.State, id string) *request.Error {
	switch state.GetArchiveWait(id) {
	case engine.ArchiveWaitRecent:
		return request.NewError(request.OutcomeUnknown, "the latest change of transaction %q waits for the archive; repeat the call", id)
	case engine.ArchiveWaitOverdue:
		return request.NewArchiveError(id)
	}
	return nil
}
