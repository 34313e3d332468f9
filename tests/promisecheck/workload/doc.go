// Package workload drives a cluster through the Go client and through raw API calls to single nodes,
// and records every request and answer. It checks nothing.
//
// # Workload
//
// Two groups with credentials get 1,000 operations per second, open loop. About 60% of the calls use the Go client. The
// others are single attempts at a random node, a third of them with Reprise-No-Forward, so stale and isolated nodes are
// asked too. Half of the failed writes are never retried, which shows whether a refusal had an effect. Half of the
// repeated starts have another input, and half of the repetitions of acknowledged messages another payload.
//
//   - Every transaction adds 1 to a counter under its own ID before it suspends: Uncommitted effects, and a second
//     execution.
//   - A contract waits for racing proofs, an arrival, a timeout, a cancellation and a deadline: Lost messages, wrong
//     matches.
//   - It sends its match, a random number and the time to the feed, then confirms the quote in a second request: Choices
//     that change after they were committed.
//   - The feed draws a new quote for every request; some are slow, lost, forged, replayed, altered or unsigned: Which
//     reply the program saw.
//   - The feed answers 401, 429, 422, 503, or 422 after a lost reply. Some fetches have a timeout; one with an invalid
//     signature has that or a short deadline.: Requests that are sent again, and failures that are not certain.
//   - Increments of map entries; four receivers for two messages; reserving a whole balance: Lost updates, double
//     delivery, leaked reservations.
//   - Starts that reuse old IDs with other terms: Incomplete histories on rebuilt nodes.
//   - A program that reads its node's slot: Replicas whose replay differs.
//
// These operations come on top, through all faults:
//
//   - A call at a random node with a carrier's token that is valid, revoked, expired, absent or wrongly signed. Half are
//     outside its scopes.: 1 per 25 operations.
//   - A new token for a carrier or a stream, which expires after 3 s or is revoked by ID or subject: Every 1.3 s.
//   - A transaction that sends a message and starts a deposit, then sleeps, and in 30% of the cases aborts: 1 per 100
//     operations.
//   - One arrival for three contracts; a message with consumers 2 for four receivers: 1 per 200 operations.
//   - DescribeTransaction of a random transaction, and of a contract that has only another sender's proof: 1 per 50
//     operations.
//   - A read of the counter under a random transaction's ID: Every 0.1 s.
//   - An export of the accounts; of all counters: Every 0.9 s; 17 s.
//   - A list by ID prefix, with each page from a random node: Every 2.3 s.
//   - A random node's cluster status and /safe-to-stop; all nodes' metrics: Every 0.1 s; 1.9 s.
package workload
