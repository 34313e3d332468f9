package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// ListOrphans returns the requests that the source may have sent to endpoint, and whose replies the cut lacks, and then
// the transactions that it has aborted after the cut. It replays one group at a time in a subdirectory of temporaryDirectory.
func (s *ArchiveSource) ListOrphans(ctx context.Context, endpoint, temporaryDirectory string) ([]reconcile.ProcessedRequest, error) {
	switch {
	case s.plan.IsRehearsal || !s.plan.Cut.HasAllRequests:
		return nil, fmt.Errorf("the archive may lack requests, because %s; get the list from the service", s.plan.Cut.LossCause)
	case !slices.Contains(s.plan.Endpoints, endpoint):
		return nil, fmt.Errorf("the source's topology has no endpoint %q with effects, expected one of %q", endpoint, s.plan.Endpoints)
	}
	list := NewOrphanList(endpoint)
	for _, group := range s.GetLayout().ListGroups() {
		beginGroup := func(state *engine.State) error {
			if state.IsEndpointHeld(endpoint) {
				return fmt.Errorf("an earlier restore still holds endpoint %q", endpoint)
			}
			list.BeginGroup(state)
			return nil
		}
		addEntry := func(index uint64, entry *enginepb.Entry, result *engine.Result) {
			list.AddEntry(entry, result, index <= s.plan.Cut.Groups[group].LastClaimIndex)
		}
		err := s.replayAfterCut(ctx, group, temporaryDirectory, replayVisitor{visitCut: beginGroup, visitEntry: addEntry})
		if err != nil {
			return nil, fmt.Errorf("%w; get the list from the service", err)
		}
	}
	return append(list.Requests, list.Aborts...), nil
}

// OrphanList collects the requests to one endpoint from the logs after a cut.
type OrphanList struct {
	// Requests has no Reply for a request whose fate or result only the service knows.
	Requests []reconcile.ProcessedRequest
	// Aborts has a dismissed line for each transaction that the source has aborted. A client may have replaced it, so the release
	// holds its requests. No request has the key of such a line.
	Aborts   []reconcile.ProcessedRequest
	endpoint string
	state    *engine.State
	// The maps have indexes of Requests. indexByFetch covers only the present group.
	indexesByKey map[string][]int
	indexByFetch map[stateview.FetchKey]int
}

// NewOrphanList returns an empty list.
func NewOrphanList(endpoint string) *OrphanList {
	return &OrphanList{endpoint: endpoint, indexesByKey: map[string][]int{}}
}

// BeginGroup adds the unanswered requests in state, which is that of a group at the cut.
func (l *OrphanList) BeginGroup(state *engine.State) {
	l.state, l.indexByFetch = state, map[stateview.FetchKey]int{}
	numbers, _ := state.ListLeaderWork()
	for _, number := range numbers {
		t := state.FindTransaction(number)
		for _, pending := range t.Pending {
			if engine.IsFetch(pending) && (pending.Claimed || pending.Fetch.MayBeProcessed) {
				l.addRequest(t, pending)
			}
		}
	}
}

// AddEntry follows the Apply of each later entry to that state.
func (l *OrphanList) AddEntry(entry *enginepb.Entry, result *engine.Result, areClaimsReleased bool) {
	for _, claimed := range result.Claimed {
		if areClaimsReleased {
			l.addRequest(claimed.Transaction, claimed.Operation)
		}
	}
	for _, outcome := range result.Block.Outcomes {
		if outcome.ErrorCode != "" {
			l.Aborts = append(l.Aborts, reconcile.ProcessedRequest{
				Key: signing.NewIdempotencyKey("", outcome.Id, 0, 0), Reply: json.RawMessage("null"), Dismiss: true, Transaction: strings.Clone(outcome.Id),
			})
		}
	}
	for _, reply := range entry.FetchReplies {
		choice := reply.Choice
		index, isListed := l.indexByFetch[stateview.FetchKey{Transaction: reply.Transaction, Operation: choice.Operation}]
		if !isListed || choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN || choice.Number == 0 {
			continue
		}
		request := &l.Requests[index]
		request.ReplyHeaders = httprequest.FromAttributes(choice.Attributes).ToMap()
		request.SetReply(uint32(choice.Number), choice.Value)
		if engine.IsUnusableReply(choice) { // A release would refuse it.
			request.Reply, request.ReplyEncoding = nil, ""
		}
	}
}

func (l *OrphanList) addRequest(t *engine.Transaction, pending *enginepb.PendingOperation) {
	if pending.Endpoint != l.endpoint {
		return
	}
	key, chosen := l.state.GetIdempotencyKey(t, pending), httprequest.Decode(bytes.Clone(pending.Body))
	request := reconcile.ProcessedRequest{
		Key: key, Method: chosen.Method, Path: chosen.Path, Body: signing.FormatBody(chosen.Body), Transaction: strings.Clone(t.Id),
	}
	// A program's retry keeps the key, and may change the rest. It replaces a request that has certainly had no effect.
	indexes := l.indexesByKey[key]
	position := slices.IndexFunc(indexes, func(index int) bool { return hashRequest(&l.Requests[index]) == hashRequest(&request) })
	if position < 0 && len(indexes) == 1 && l.Requests[indexes[0]].Status == 0 && !l.hasOtherUnansweredRequest(t, pending) {
		position, l.Requests[indexes[0]] = 0, request
	} else if position < 0 {
		position, l.indexesByKey[key], l.Requests = len(indexes), append(indexes, len(l.Requests)), append(l.Requests, request)
	}
	l.indexByFetch[stateview.FetchKey{Transaction: t.Number, Operation: pending.Id}] = l.indexesByKey[key][position]
}

func hashRequest(request *reconcile.ProcessedRequest) uint64 {
	return signing.HashRequest(request.Method, request.Path, request.Body)
}

// hasOtherUnansweredRequest reports whether the service may have processed an operation of t without a reply, apart from pending.
func (l *OrphanList) hasOtherUnansweredRequest(t *engine.Transaction, pending *enginepb.PendingOperation) bool {
	return slices.ContainsFunc(l.state.ListSentRequests(t), func(sent *programpb.SentRequest) bool {
		return sent.Endpoint == l.endpoint && !sent.HasReply && sent.Operation != pending.Id
	})
}
