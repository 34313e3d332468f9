package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

// listedRequest is a valid element of a service's list.
type listedRequest struct {
	ProcessedRequest
	bodyHash  uint64
	replyBody []byte
}

type requestID struct {
	key      string
	bodyHash uint64
}

func (r *listedRequest) getID() requestID { return requestID{r.Key, r.bodyHash} }

// Validate returns an error if the fields contradict each other.
func (r *ProcessedRequest) Validate() error {
	switch {
	case r.Key == "":
		return errors.New("key is missing")
	case r.Dismiss && r.AssignTo != "":
		return errors.New("dismiss and assign_to are both set, expected at most one")
	case r.Dismiss && r.Transaction == "":
		return errors.New("dismiss requires transaction, the ID whose requests stay held")
	}
	_, err := r.decodeReply()
	return err
}

// validateList omits repetitions, because a service may list each attempt.
func validateList(processed []ProcessedRequest) ([]*listedRequest, error) {
	var list []*listedRequest
	byID, byTarget := map[requestID]*listedRequest{}, map[string]*listedRequest{}
	for index, request := range processed {
		if err := request.Validate(); err != nil {
			return nil, fmt.Errorf("processed request %d: %w", index+1, err)
		}
		request.Key, request.AssignTo = strings.ToLower(request.Key), strings.ToLower(request.AssignTo)
		replyBody, _ := request.decodeReply() // Validate has checked it.
		listed := &listedRequest{request, signing.HashRequest(request.Method, request.Path, request.Body), replyBody}
		if first := byID[listed.getID()]; first != nil {
			if !bytes.Equal(first.Reply, listed.Reply) || first.Status != listed.Status || first.AssignTo != listed.AssignTo || first.Dismiss != listed.Dismiss {
				return nil, fmt.Errorf("the request with key %s is listed with different replies or decisions; keep the final one", listed.Key)
			}
			continue
		}
		if other := byTarget[listed.AssignTo]; other != nil && listed.AssignTo != "" {
			return nil, newAssignmentError(other, listed)
		}
		byID[listed.getID()], byTarget[listed.AssignTo], list = listed, listed, append(list, listed)
	}
	return list, nil
}

func newAssignmentError(first, second *listedRequest) error {
	return fmt.Errorf("the processed requests with the keys %s and %s both belong to the held request %s, expected only one",
		first.Key, second.Key, second.AssignTo)
}

// matching classifies a list by one observation of the cluster. It omits the requests that need nothing.
type matching struct {
	replies []*reprisev1.Resolution
	// reassigned has the requests whose reply goes or has gone to a request with another key or body.
	reassigned, dismissed, orphans []*listedRequest
}

func matchRequests(list []*listedRequest, held []*reprisev1.UnresolvedRequest, recorded []*reprisev1.SourceRequest) (*matching, error) {
	heldByKey := map[string]*reprisev1.UnresolvedRequest{}
	for _, request := range held {
		heldByKey[request.Key] = request
	}
	isRecorded, isResolved := map[requestID]bool{}, map[string]bool{}
	for _, request := range recorded {
		isRecorded[requestID{request.IdempotencyKey, request.BodyHash}] = true
		if request.BodyHash > signing.BodyHashInBackup {
			isResolved[request.IdempotencyKey] = true
		}
	}
	result, equalByKey := &matching{}, map[string]*listedRequest{}
	for _, listed := range list {
		switch sameKey, target := heldByKey[listed.Key], heldByKey[listed.AssignTo]; {
		case isRecorded[requestID{listed.Key, signing.BodyHashReassigned}]:
			// An interrupted call may have told only some groups.
			listed.Dismiss, result.reassigned = false, append(result.reassigned, listed)
		case isRecorded[requestID{listed.Key, signing.BodyHashInBackup}]:
			if listed.AssignTo != "" {
				return nil, fmt.Errorf("the request with key %s has assign_to, but the backup has its answer", listed.Key)
			}
		case target != nil:
			result.replies = append(result.replies, listed.newReply(target))
			result.reassigned = append(result.reassigned, listed)
		case isResolved[listed.AssignTo]:
			result.reassigned = append(result.reassigned, listed)
		case listed.AssignTo != "":
			result.orphans = append(result.orphans, listed)
		case sameKey != nil && signing.HashRequest(sameKey.Method, sameKey.Path, sameKey.Body) == listed.bodyHash:
			result.replies, equalByKey[listed.Key] = append(result.replies, listed.newReply(sameKey)), listed
		case listed.Dismiss:
			result.dismissed = append(result.dismissed, listed)
		case isRecorded[listed.getID()]:
			equalByKey[listed.Key] = listed
		default:
			result.orphans = append(result.orphans, listed)
		}
	}
	for _, listed := range result.reassigned {
		if equal := equalByKey[listed.AssignTo]; equal != nil {
			return nil, newAssignmentError(equal, listed)
		}
	}
	for _, listed := range list {
		if listed.Reply == nil && (listed.AssignTo != "" || equalByKey[listed.Key] == listed && heldByKey[listed.Key] != nil) {
			return nil, fmt.Errorf("the processed request with key %s has no reply; use null for an empty one", listed.Key)
		}
	}
	return result, nil
}

func (r *listedRequest) newReply(held *reprisev1.UnresolvedRequest) *reprisev1.Resolution {
	return &reprisev1.Resolution{
		TransactionId: held.TransactionId, Key: held.Key, Attempt: held.Attempt, Action: "reply", HttpStatus: r.Status, Headers: r.ReplyHeaders,
		Reply: r.replyBody, IsVerbatim: r.ReplyEncoding != "",
	}
}
