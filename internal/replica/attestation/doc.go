// Package attestation keeps the result of one replica from taking effect before other replicas have reproduced it.
// Raft makes the replicas agree on the log, but only the leader executes the steps in it and acts on the applied
// state. A nondeterministic program or a faulty machine could otherwise decide an outcome alone. Faults are assumed to
// be independent, and no replica lies. Each value is confined to one stage of its replica.
//
//	What waits       For                           On the leader   On each replica
//	an outcome       a majority, and no mismatch   Collector       Replayer
//	a fetch request  two replicas                  FetchGate       Replayer
//	a failed task    two replicas                  FailureGate     Replayer
//	any other output one peer's state hash         OutputGate      a Frame.Confirmation after each entry
//
// # Outcomes
//
//  1. An applied entry ends a program, with effects or with its own error. The Collector opens a round for the entry.
//  2. Each Replayer executes the committed record again. It sends the hash of deployment, input, record and completion,
//     with its state hash after the entry. It abstains if the replay reaches a resource limit, and stays silent while
//     it is far behind. The leader's own step is its attestation; see HasExecuted.
//  3. The Collector counts the first answer of each replica, if it has the leader's state hash. After a majority it
//     waits for the other healthy replicas, each up to a timeout. It then proposes a decision: an abort if a replica
//     has mismatched, and otherwise the set of attesters if they are a majority.
//  4. For a transaction that remains undecided, and for each that a new leader inherits, the leader logs a replay
//     request. That opens a new round. A replica that has executed the transaction, or is executing it, answers with
//     that result, so a repeated request adds no work.
//
// Apply commits a transaction only after a decision with attesters, so a majority has then computed the same effects
// from the same record on the same state. Replicas cannot finalize differently: a replay changes no replicated state,
// records are replayed only once they are committed, and a decision is a log entry, which every replica applies
// whatever its own replay says. A lost attestation or a lost round therefore costs only time. A mismatch that arrives
// after the decision raises an alarm on its replica, and changes no outcome.
//
// A replica that is repeatedly the only one to mismatch is excluded for that deployment, through the log. At most one
// replica of a group is excluded, and only its mismatch is ignored, so a commit still needs a matching majority.
//
// # Fetch requests
//
// A request reaches its endpoint before the program ends, and an abort cannot take it back. The FetchGate therefore
// holds it until two replicas have computed the logged request, so one faulty replica sends nothing. If two replicas
// compute another request instead, and the other healthy ones bring no second match, the transaction is aborted. Only
// the first answer of a replica counts in each term. The request of a committed fetch never changes, so an answer from
// any index is valid.
//
// # Failed tasks
//
// A step that exhausts its worker, rejects its input or is malformed aborts a transaction without a completion that
// replicas could replay. A failed validation rejects a write. The FailureGate therefore sends the task itself to a
// follower, and releases the failure only if it recurs there.
//
// # Other outputs
//
// Answers to clients, messages to other groups and fetches come from the leader's applied state, which may be damaged.
// The OutputGate holds each until a peer has reported the leader's state hash for that entry or a later one. The hash
// includes a chain over the outputs of all earlier entries, and two damaged replicas would have different hashes.
// The next entry carries that hash, and only read-only requests leave before it has committed.
// Every later leader has applied that entry, so none serves a state from which other outputs would have followed.
//
// # Timing
//
// The leader asks again for an undecided transaction after 1, 2 and then every 4 s. After three failures of one task that
// succeed elsewhere, it hands over.
//
// Each entry names one of the fastest followers in turn, which replays the transactions that issue fetches in it and
// reports a hash of each endpoint and body. The leader neither claims nor sends a request before a hash matches. Beyond
// two round trips, it asks another follower after 10 ms if the first is silent, one more after 40 ms, and then every
// replica every 200 ms. A new leader needs matches from two replicas for an inherited fetch, because it does not know
// which one executed the step.
package attestation
