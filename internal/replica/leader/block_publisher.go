package leader

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// BlockSubscriber gets the history blocks of one term, each as soon as it is confirmed. Its methods are called on the
// scheduling stage, so they never wait for Apply, and must not block.
type BlockSubscriber interface {
	// ReceiveBlock gets the blocks in order and without gaps, and must not modify them. false ends the subscription.
	ReceiveBlock(encodedBlock []byte) (isAccepted bool)
	// IsActive returns false once the subscriber needs no further block.
	IsActive() bool
	// EndSubscription is the last call.
	EndSubscription()
}

// blockPublisher passes confirmed history blocks to their subscribers.
type blockPublisher struct {
	subscribers []BlockSubscriber
	// lastSequence is the last block that was published or inherited.
	lastSequence uint64
}

// SubscribeBlocks calls done on the scheduling stage, with the sequence that precedes the subscriber's first block.
func (l *Leader) SubscribeBlocks(subscriber BlockSubscriber, done func(lastSequence uint64)) {
	l.postToDispatcher(func(d *dispatcher) {
		d.blocks.retainSubscribers(BlockSubscriber.IsActive)
		d.blocks.subscribers = append(d.blocks.subscribers, subscriber)
		done(d.blocks.lastSequence)
	})
}

// publishBlock follows the post of the block's entry to the dispatcher.
func (l *Leader) publishBlock(sequence uint64, encodedBlock []byte) {
	checksum := xxh3.Hash(encodedBlock)
	l.postToDispatcher(func(d *dispatcher) {
		d.outputs.RunIfConfirmed(func() {
			d.blocks.lastSequence = sequence
			// A former subscriber reads the history, which reports the damage.
			isIntact := xxh3.Hash(encodedBlock) == checksum
			d.blocks.retainSubscribers(func(s BlockSubscriber) bool { return isIntact && s.ReceiveBlock(encodedBlock) })
		})
	})
}

func (p *blockPublisher) retainSubscribers(isRetained func(BlockSubscriber) bool) {
	p.subscribers = slices.DeleteFunc(p.subscribers, func(s BlockSubscriber) bool {
		if isRetained(s) {
			return false
		}
		s.EndSubscription()
		return true
	})
}

func (p *blockPublisher) endSubscriptions() {
	p.retainSubscribers(func(BlockSubscriber) bool { return false })
}
