package engine

import "github.com/gendry-freight/reprise/internal/format/pb/programpb"

// Within a group, a transaction requests, releases, commits and aborts by direct calls. The other direction cannot be a
// call: an answer may abort its transaction, and thereby change the queue of waiters that the caller is serving.
//
// localQueue therefore defers the answers to the end of the command. It does the same for the protocols that are rare
// enough to treat this group like any other: subscriptions, deadlock probes, recipients and start checks.
type localQueue struct {
	answers  []localAnswer
	messages []*groupMessage
	// reviews holds the transaction numbers from scheduleReview. They stay queued while defersReviews is set.
	reviews       []uint64
	defersReviews bool
}

type localAnswer struct {
	transaction *Transaction
	choice      *programpb.Choice
	// flags is the operation ID of an ANSWER.
	flags    uint32
	sequence uint64
}

// drainLocalQueue reviews a transaction only while no answer and no message is queued.
func (s *State) drainLocalQueue() {
	q := &s.localQueue
	s.deliverLocalMessages()
	if q.defersReviews {
		return
	}
	for i := 0; i < len(q.reviews); i++ {
		s.reviewTransaction(s.transactions.modifyRecord(q.reviews[i]))
		s.deliverLocalMessages()
	}
	q.reviews = q.reviews[:0]
}

// deliverLocalMessages records every queued answer before it handles a message, so CHECKED never overtakes an answer.
func (s *State) deliverLocalMessages() {
	q := &s.localQueue
	s.recordLocalAnswers()
	for i := 0; i < len(q.messages); i++ {
		s.handleGroupMessage(s.group, q.messages[i])
		s.recordLocalAnswers()
	}
	q.messages = truncateSlice(q.messages)
}

func (s *State) recordLocalAnswers() {
	q := &s.localQueue
	for i := 0; i < len(q.answers); i++ {
		answer := q.answers[i]
		s.handleAnswer(s.group, s.expireTransaction(answer.transaction), answer.choice, answer.flags, answer.sequence)
	}
	q.answers = q.answers[:0]
}
