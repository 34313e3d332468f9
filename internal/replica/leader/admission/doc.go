// Package admission decides which writes enter the log, and answers them. admission.go follows a message through the stages:
//
//  1. Ownership and load check
//  2. Deduplication against the writes in flight, and the wait for the scheduler; see queues.go
//  3. Look-up in the state and the history; see lookups.go
//  4. Validation by a worker
//  5. Prediction of the receiver's next step
//  6. Proposal
//  7. Acknowledgment
//
// Stages 4 and 5 begin together with the answer from the state, so that a message and its step share a batch of tasks,
// and then an entry. Stage 6 begins when write.checkCount reaches zero. starts.go, child_starts.go and cancellations.go
// have the parts in which the other kinds of writes differ.
//
// Apply does not read the history, so admission alone keeps an ID from executing twice. That holds because every
// earlier entry was applied before this Leader began, and an ID is always in one of three sets: in starts or messages
// from its admission until HandleApplied has its entry, then in the open transactions, and then in the history.
// A write asks for the latter two only once it owns the ID, and the state stage answers for both at one log index.
package admission
