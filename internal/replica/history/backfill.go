package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/backfillpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	protocolVersion = 1
	// maxListBytes bounds a list of blocks, unless its only block is larger.
	maxListBytes     = 1 << 20
	maxFragmentBytes = 4 << 20
	// backfillBytesPerSecond bounds the rate, and thereby the load on the peer, the network and the disk.
	backfillBytesPerSecond = 64 << 20
	// The response timeout doubles when it expires and halves with each response, to suit a slow link.
	minResponseTimeout = time.Second
	maxResponseTimeout = 8 * time.Second
	nextPeerDelay      = 100 * time.Millisecond
	// backfillCommitDelay bounds the progress that a crash loses.
	backfillCommitDelay = 5 * time.Second
)

// backfill is the loop's state for filling gaps. Each gap is filled from its end, where the hash is known,
// so every block is verified before it is stored. There is one request at a time.
type backfill struct {
	// The anchor is the argument of the latest SetPosition.
	anchorSequence uint64
	anchorHash     uint64
	// peerSlot is asked until it fails.
	peerSlot int
	timeout  time.Duration
	// isBusy is set from a request until the delay that follows its result.
	isBusy bool
	// request is set while a response is expected.
	request *blockRequest
	// isServing has the slots whose request this replica is answering.
	isServing [platform.GroupSize]bool
}

type blockRequest struct {
	firstSequence, lastSequence uint64
	lastHash                    uint64
	// received has the fragments that have arrived, which belong to the list with listChecksum.
	received     []byte
	listChecksum uint64
}

// Receive handles a message on platform.ChannelHistory.
func (s *Store) Receive(from platform.NodeID, payload []byte) {
	if s.err != nil || from.Group != s.config.Self.Group || from.Slot < 0 || from.Slot >= platform.GroupSize {
		return
	}
	var message backfillpb.Message
	err := message.UnmarshalVTUnsafe(payload)
	switch {
	case err != nil || message.Version != protocolVersion:
		s.logWarning("ignored history message", "peer", from, "version", message.Version,
			"expected_version", protocolVersion, "error", err)
	case message.Request != nil:
		s.serveRequest(from, message.Request)
	case message.Response != nil:
		s.handleResponse(from, message.Response)
	}
}

func encodeMessage(message *backfillpb.Message) []byte {
	message.Version = protocolVersion
	payload, _ := message.MarshalVT() // The generated code fails only for nested messages without MarshalVT.
	return payload
}

// requestBlocks asks for the end of the lowest gap, if there is one.
func (s *Store) requestBlocks() {
	b := &s.backfill
	if b.isBusy || s.err != nil || s.IsComplete() {
		return
	}
	request := blockRequest{firstSequence: s.known.getPrefixLength() + 1, lastSequence: s.position}
	if next := s.known.searchRange(request.firstSequence); next < len(s.known) {
		request.lastSequence = s.known[next].First - 1
	}
	if successor, isWritten := s.stored.ranges.findRange(request.lastSequence + 1); isWritten {
		request.lastHash = successor.PreviousHash
	} else if request.lastSequence == b.anchorSequence {
		request.lastHash = b.anchorHash
	} else {
		return // The maintenance tick tries again, after the successor has been written.
	}
	b.isBusy = true
	s.sendRequest(request)
}

func (s *Store) sendRequest(request blockRequest) {
	s.backfill.request = &request
	peer := platform.NodeID{Group: s.config.Self.Group, Slot: s.backfill.peerSlot}
	s.config.Network.Send(peer, platform.ChannelHistory, encodeMessage(&backfillpb.Message{Request: &backfillpb.Request{
		FirstSequence: request.firstSequence,
		LastSequence:  request.lastSequence,
		Offset:        uint64(len(request.received)),
	}}))
	s.config.Loop.After(s.backfill.timeout, func() {
		if s.backfill.request == &request {
			s.backfill.timeout = min(2*s.backfill.timeout, maxResponseTimeout)
			s.switchPeer(0)
		}
	})
}

// handleResponse accepts blocks from any peer, so a response that follows its timeout is still used.
func (s *Store) handleResponse(from platform.NodeID, response *backfillpb.Response) {
	b := &s.backfill
	if b.request == nil || response.LastSequence != b.request.lastSequence ||
		response.Offset != uint64(len(b.request.received)) {
		return
	}
	if len(response.Fragment) == 0 || (response.Offset > 0 && response.Checksum != b.request.listChecksum) {
		if from.Slot == b.peerSlot {
			s.switchPeer(nextPeerDelay)
		}
		return
	}
	request := *b.request
	b.request, b.peerSlot = nil, from.Slot
	if uint64(len(response.Fragment)) == response.TotalSize { // A timeout between fragments would discard them.
		b.timeout = max(b.timeout/2, minResponseTimeout)
	}
	request.listChecksum = response.Checksum
	if response.Offset == 0 {
		request.received = response.Fragment
	} else {
		request.received = append(request.received, response.Fragment...)
	}
	if uint64(len(request.received)) < response.TotalSize {
		s.config.Loop.After(getTransferDelay(len(response.Fragment)), func() { s.sendRequest(request) })
		return
	}
	s.config.Loop.Submit(platform.QueueMaintenance, func() func() {
		blocks, err := request.verifyBlocks()
		return func() {
			if err != nil {
				s.logWarning("refused history blocks", "peer", from, "error", err)
				s.switchPeer(nextPeerDelay)
				return
			}
			s.storeBackfilledBlocks(blocks, getTransferDelay(len(response.Fragment)))
		}
	})
}

func getTransferDelay(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / backfillBytesPerSecond
}

// verifyBlocks returns the received blocks in ascending order, if they are a prefix of the requested chain.
func (r *blockRequest) verifyBlocks() ([]encodedBlock, error) {
	if xxh3.Hash(r.received) != r.listChecksum {
		return nil, errors.New("checksum mismatch in the block list")
	}
	var list backfillpb.BlockList
	if err := list.UnmarshalVTUnsafe(r.received); err != nil {
		return nil, err
	}
	if maxCount := r.lastSequence - r.firstSequence + 1; len(list.Blocks) == 0 || uint64(len(list.Blocks)) > maxCount {
		return nil, fmt.Errorf("the list has %d blocks, expected 1 to %d", len(list.Blocks), maxCount)
	}
	blocks := make([]encodedBlock, len(list.Blocks))
	expectedHash := r.lastHash
	for index, encoded := range list.Blocks {
		block, err := parseBlock(r.lastSequence-uint64(index), encoded, blockVisitor{})
		if err := cmp.Or(err, block.checkHash(expectedHash)); err != nil {
			return nil, err
		}
		blocks[index], expectedHash = newEncodedBlock(block.sequence, encoded), block.previousHash
	}
	slices.Reverse(blocks)
	return blocks, nil
}

func (s *Store) storeBackfilledBlocks(blocks []encodedBlock, delay time.Duration) {
	if s.err != nil {
		return
	}
	s.submitWrite(blocks, false, func(err error) {
		if err != nil {
			s.config.Loop.After(writeRetryDelay, func() { s.storeBackfilledBlocks(blocks, delay) })
			return
		}
		for _, block := range blocks {
			s.known.addSequence(block.sequence)
		}
		s.scheduleCommit(backfillCommitDelay)
		if s.IsComplete() {
			s.config.Logger.Info("history backfill finished", "sequence", s.position)
			s.scheduleCommit(0)
			s.startCommit()
		}
		s.resumeBackfill(delay)
	})
}

func (s *Store) switchPeer(delay time.Duration) {
	s.backfill.request, s.backfill.peerSlot = nil, s.getNextPeerSlot(s.backfill.peerSlot)
	s.resumeBackfill(delay)
}

func (s *Store) resumeBackfill(delay time.Duration) {
	s.config.Loop.After(delay, func() {
		s.backfill.isBusy = false
		s.requestBlocks()
	})
}

func (s *Store) getNextPeerSlot(slot int) int {
	slot = (slot + 1) % platform.GroupSize
	if slot == s.config.Self.Slot {
		return (slot + 1) % platform.GroupSize
	}
	return slot
}

// serveRequest answers with whatever part of the request this replica has, even if it has gaps itself.
func (s *Store) serveRequest(from platform.NodeID, request *backfillpb.Request) {
	if s.backfill.isServing[from.Slot] {
		return
	}
	s.backfill.isServing[from.Slot] = true
	available, isFound := s.known.findRange(request.LastSequence)
	s.submitRead(platform.QueueMaintenance, func(blocks blockView) func() {
		var list []byte
		var err error
		if isFound {
			list, err = encodeBlockList(blocks, max(request.FirstSequence, available.First), request.LastSequence)
		}
		fragment := list[min(request.Offset, uint64(len(list))):]
		payload := encodeMessage(&backfillpb.Message{Response: &backfillpb.Response{
			LastSequence: request.LastSequence,
			Offset:       request.Offset,
			Fragment:     fragment[:min(len(fragment), maxFragmentBytes)],
			TotalSize:    uint64(len(list)),
			Checksum:     xxh3.Hash(list),
		}})
		return func() {
			s.backfill.isServing[from.Slot] = false
			s.config.Network.Send(from, platform.ChannelHistory, payload)
			s.handleError("serve backfill", err)
		}
	})
}

func encodeBlockList(blocks blockView, firstSequence, lastSequence uint64) ([]byte, error) {
	var list backfillpb.BlockList
	for sequence, sizeBytes := lastSequence, 0; sequence >= firstSequence; sequence-- {
		encoded, err := blocks.encodeBlock(sequence)
		if err != nil {
			return nil, err
		}
		sizeBytes += len(encoded)
		if sizeBytes > maxListBytes && len(list.Blocks) > 0 {
			break
		}
		list.Blocks = append(list.Blocks, encoded)
	}
	return list.MarshalVT()
}
