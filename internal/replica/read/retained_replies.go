package read

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	maxRetainedBytes = 16 << 20
	// These estimate the memory of a reply and of each of its values beyond their encoding.
	replyOverheadBytes = 256
	valueOverheadBytes = 32
)

// retainedReplies holds the last replies of completed sessions. Without them, a lost reply restarts both phases of its
// read, and connections that each carry only one round trip would lose the last reply of every attempt.
type retainedReplies struct {
	byID      map[uint64]*retainedReply
	byAge     fifo.Queue[*retainedReply]
	byteCount int
}

type retainedReply struct {
	reply          *peerpb.ReadReply
	checksum       uint64
	byteCount      int
	completionTime time.Duration
	// disconnectCount is Peers.GetDisconnectCount for the coordinator before the latest transmission of reply.
	disconnectCount uint64
}

func computeValuesChecksum(values [][]byte) (checksum uint64) {
	for _, value := range values {
		checksum = xxh3.HashSeed(value, checksum)
	}
	return checksum
}

func (r *retainedReplies) addReply(reply *peerpb.ReadReply, disconnectCount uint64, now time.Duration) {
	byteCount := reply.SizeVT() + replyOverheadBytes + len(reply.Values)*valueOverheadBytes
	retained := &retainedReply{reply, computeValuesChecksum(reply.Values), byteCount, now, disconnectCount}
	r.byID[reply.Id] = retained
	r.byAge.Push(retained)
	r.byteCount += byteCount
	r.evictReplies(now)
}

func (r *retainedReplies) evictReplies(now time.Duration) {
	for r.byAge.Len() > 0 && (r.byteCount > maxRetainedBytes || now-r.byAge.Peek().completionTime >= sessionTimeout) {
		oldest := r.byAge.Pop()
		delete(r.byID, oldest.reply.Id)
		r.byteCount -= oldest.byteCount
	}
}

// claimRetransmission returns the reply to a repeated request, or nil. It returns a reply at most once per disconnect,
// so that a link that is only slow carries no duplicates.
func (r *retainedReplies) claimRetransmission(request *peerpb.ReadRequest, disconnectCount uint64) *peerpb.ReadReply {
	retained := r.byID[request.Id]
	if retained == nil || retained.reply.Clock != request.Timestamp || retained.disconnectCount == disconnectCount {
		return nil
	}
	if computeValuesChecksum(retained.reply.Values) != retained.checksum {
		panic(fmt.Errorf("%w: the retained reply of read %d does not match its checksum", platform.ErrDamagedMemory, request.Id))
	}
	retained.disconnectCount = disconnectCount
	return retained.reply
}
