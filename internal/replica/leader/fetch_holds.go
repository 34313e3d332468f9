package leader

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// heldRequests counts the requests that wait for an operator. They have no job.
type heldRequests struct {
	// isFromRestore has an element for each request.
	isFromRestore map[stateview.FetchKey]bool
	restoredCount int
}

func (h *heldRequests) addRequest(fetch *stateview.Fetch) {
	h.removeRequest(fetch.GetKey())
	if h.isFromRestore == nil {
		h.isFromRestore = map[stateview.FetchKey]bool{}
	}
	h.isFromRestore[fetch.GetKey()] = fetch.IsHeldByRestore
	if fetch.IsHeldByRestore {
		h.restoredCount++
	}
}

func (h *heldRequests) removeRequest(key stateview.FetchKey) {
	if h.isFromRestore[key] {
		h.restoredCount--
	}
	delete(h.isFromRestore, key)
}

// getLostReplyCount counts the requests that are held for a lost or unusable reply.
func (h *heldRequests) getLostReplyCount() int { return len(h.isFromRestore) - h.restoredCount }
