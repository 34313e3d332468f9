package execution

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A fetch ID determines an idempotency key, which must be the same when a restored cluster executes the transaction
// with another order of choices. So it depends only on the stage, the endpoint, the position of the branch or the request ID, and
// the earlier fetches from that endpoint. Records store fetch IDs, so their derivation must never change.
//
// Choices can still change a position or a count, so a restore does not rely on equal keys.

// The domains of deriveID.
const (
	domainFetch = iota
	domainBatch
	domainBranch
	domainStage
)

// fetchSet is the state of an execution's fetches, apart from that in its branches.
type fetchSet struct {
	// inlineScopes is the initial storage of the main branch's fetchScopes.
	inlineScopes [1]fetchScope
	// namedSequences holds the sequence of each endpoint and request ID by its id.
	namedSequences map[uint64]*fetchSequence
	// unprocessed holds the fetches that have timed out before the service processed them.
	unprocessed map[repetitionKey][]*unprocessedFetch
	// timeTexts has the formats of the results of NOW, except for newTimes.
	timeTexts map[string]bool
	newTimes  []int64
	// legacyDigests maps an operation ID to the digest of its request with the legacy body.
	legacyDigests map[uint32]uint64
	// undecodableReplies is that field of the Completion.
	undecodableReplies []uint32
	// logged and issuedCount are Task.LoggedFetches and Task.IssuedOperationCount of the present step.
	issuedCount int
	logged      []*programpb.LoggedFetch
}

// fetchSequence numbers the fetches from one endpoint by one branch, or with one request ID.
type fetchSequence struct {
	id, fetchCount uint64
}

// fetchScope is the state of one branch for one endpoint.
type fetchScope struct {
	fetchSequence
	endpointHash uint64
	// batchCount counts the batches of children that have called the endpoint. lastWaitCount identifies the last one.
	batchCount, lastWaitCount uint64
}

// deriveID never returns zero.
func deriveID(parentID uint64, domain byte, index uint64) uint64 {
	var storage [17]byte
	input := binary.LittleEndian.AppendUint64(storage[:0], parentID)
	return max(1, xxh3.Hash(binary.LittleEndian.AppendUint64(append(input, domain), index)))
}

// ensureFetchScope returns a pointer that is valid until b or a descendant calls another endpoint.
func (b *branch) ensureFetchScope(endpointHash uint64) *fetchScope {
	for index := range b.fetchScopes {
		if b.fetchScopes[index].endpointHash == endpointHash {
			return &b.fetchScopes[index]
		}
	}
	id := endpointHash
	if b.parent != nil {
		parentScope := b.parent.ensureFetchScope(endpointHash)
		if parentScope.batchCount == 0 || parentScope.lastWaitCount != b.parent.waitCount {
			parentScope.batchCount++
			parentScope.lastWaitCount = b.parent.waitCount
		}
		id = deriveID(deriveID(parentScope.id, domainBatch, parentScope.batchCount), domainBranch, b.batchIndex)
	}
	b.fetchScopes = append(b.fetchScopes, fetchScope{fetchSequence: fetchSequence{id: id}, endpointHash: endpointHash})
	return &b.fetchScopes[len(b.fetchScopes)-1]
}

// ensureFetchSequence returns a pointer that is valid until the current branch blocks.
func (e *Execution) ensureFetchSequence(endpoint, requestID string) *fetchSequence {
	endpointHash := xxh3.HashString(endpoint)
	if e.stage.committedCount > 0 {
		endpointHash = deriveID(endpointHash, domainStage, uint64(e.stage.committedCount))
	}
	if requestID == "" {
		return &e.current.ensureFetchScope(endpointHash).fetchSequence
	}
	// A client may choose requestID, so this hash is cryptographic.
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, endpointHash), requestID...))
	id := binary.LittleEndian.Uint64(hash[:])
	if e.fetches.namedSequences == nil {
		e.fetches.namedSequences = map[uint64]*fetchSequence{}
	}
	if e.fetches.namedSequences[id] == nil {
		e.fetches.namedSequences[id] = &fetchSequence{id: id}
	}
	return e.fetches.namedSequences[id]
}

// assignFetchID takes the first request of a sequence for the same request in every execution.
func (e *Execution) assignFetchID(request *programpb.Operation, requestID string) {
	request.FetchId = e.takeUnprocessedFetch(request, requestID).id
	if request.FetchId != 0 {
		return
	}
	sequence := e.ensureFetchSequence(request.Endpoint, requestID)
	request.FetchId = deriveID(sequence.id, domainFetch, sequence.fetchCount)
	sequence.fetchCount++
}

// AwaitFetch is AwaitChoice for a FETCH, whose FetchId it sets. requestID may be empty. legacyBody is nil, or the body
// that the SDKs of earlier releases encode for request, with which a migrated transaction may have issued it.
func (e *Execution) AwaitFetch(request *programpb.Operation, requestID string, legacyBody []byte) *programpb.Choice {
	e.requireActive()
	e.assignFetchID(request, requestID)
	if legacyBody != nil && !bytes.Equal(legacyBody, request.Body) && e.addLegacyDigest(request, legacyBody) {
		// The body of request must remain, so that the fetch IDs do not depend on Task.LoggedFetches.
		e.AwaitChoice(replaceBody(request, legacyBody))
	} else {
		e.AwaitChoice(request)
	}
	choice := &e.workspace.choice
	// A service may store a refusal under its key. Only a retry after a timeout keeps the key.
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED && choice.Number == 0 {
		e.addUnprocessedFetch(request, requestID)
	}
	return choice
}

// NoteUndecodableReply makes a commit list the request of operation, whose result the program has not learned.
func (e *Execution) NoteUndecodableReply(operation uint32) {
	e.fetches.undecodableReplies = append(e.fetches.undecodableReplies, operation)
}

// replaceBody returns a copy of a FETCH request with body.
func replaceBody(request *programpb.Operation, body []byte) *programpb.Operation {
	return &programpb.Operation{
		Kind: request.Kind, Endpoint: request.Endpoint, Timeout: request.Timeout, FetchId: request.FetchId, Body: body,
		DecodesReply: request.DecodesReply,
	}
}

// addLegacyDigest lets a choice for legacyBody answer the next operation, which is request. It reports whether the
// task states that the engine has the operation with legacyBody.
func (e *Execution) addLegacyDigest(request *programpb.Operation, legacyBody []byte) (isLogged bool) {
	id, digest := uint32(len(e.operations)), xxh3.Hash(appendRequest(nil, replaceBody(request, legacyBody)))
	if e.fetches.legacyDigests == nil {
		e.fetches.legacyDigests = map[uint32]uint64{}
	}
	e.fetches.legacyDigests[id] = digest
	logged := e.findLoggedFetch(id)
	return logged != nil && logged.Digest == digest
}

// IsNextOperationLogged reports whether the task states that the engine already has the next operation.
func (e *Execution) IsNextOperationLogged() bool {
	return len(e.operations) < max(e.knownOperationCount, e.fetches.issuedCount) ||
		e.findLoggedFetch(uint32(len(e.operations))) != nil
}

func (e *Execution) findLoggedFetch(id uint32) *programpb.LoggedFetch {
	index, exists := slices.BinarySearchFunc(e.fetches.logged, id, func(logged *programpb.LoggedFetch, id uint32) int {
		return cmp.Compare(logged.Operation, id)
	})
	if !exists {
		return nil
	}
	return e.fetches.logged[index]
}

func (e *Execution) answersLegacyBody(choice *programpb.Choice) bool {
	digest, exists := e.fetches.legacyDigests[choice.Operation]
	return exists && digest == choice.Digest && choice.FetchId == 0
}
