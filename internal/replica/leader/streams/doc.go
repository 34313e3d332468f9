// Package streams carries the chunks of the outbox to the leaders of other groups, and proposes theirs.
// The receiver accepts chunks in order only and acknowledges what it has applied. After a timeout the sender
// asks whether a chunk is missing. The question follows the chunks on their connection, so no delay causes a duplicate.
// The relay layer repairs the network's losses, so a gap means that the receiver did not lead yet, or was long unreachable.
// After a gap or a change of leader the sender starts again behind the last acknowledgment.
//
// Invariants:
//
//  1. Only chunks and acknowledgments of a confirmed state are sent.
//  2. Each incoming chunk is proposed once per term, in sequence.
//  3. A chunk leaves the outbox only after the receiver has applied it.
//
// After 400 ms without an acknowledgment, the sender asks all five nodes who leads, and the leader whether a chunk is
// missing. It repeats its chunks only after such a gap or a change of leader.
package streams
