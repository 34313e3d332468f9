// Package fetches sends the requests of committed fetch operations and proposes their replies.
//
// Each attempt of a request with effects is claimed in the log first, and only the Leader that proposed the claim sends it.
// A reply or an update ends the claim; handover.go describes how a later Leader learns which. After an attempt that
// may have been processed, only a request to an idempotent endpoint is repeated. A request to an endpoint that is not
// configured is retried, unclaimed, like one that could not be sent.
//
// Invariants:
//
//  1. A request is written only while the lease is valid, after a peer has replayed it and has confirmed its entry.
//  2. A request with effects has at most one claim, and each claim permits one attempt.
//  3. A fetch is recorded as failed only if no attempt may have been processed.
//  4. The attempts of an ended operation are revoked before any answer reveals that end.
//  5. With an archive, a claimed request is written only after that has released the claim, and while its lease is valid.
//
// # Keys, claims and leases
//
// The leader sends a request only after the step that asks for it is committed. Its idempotency key is a hash of the
// cluster ID, the transaction ID and a fetch ID from the SDK, and for a read-only request of its body, so it is the same
// on every leader. A transaction that started without fetch IDs keeps using the operation number. The reply is recorded
// with its signature.
//
// Each attempt of a request with effects is claimed in the log before it leaves, and a reply or an update ends that claim.
// So Apply knows whether an attempt is in flight, and whether one may have been processed. Of a read-only request it
// learns only the first failure. A node finishes its attempts after its term. The next leader asks it for their results,
// and counts them as lost if it has restarted or is silent for the endpoint's timeout (0.5 s if idempotent).
// inherited_slots.go has the rules for their slots of max_concurrency.
//
// A leader sends only under a lease that a majority renews: four round trips, from 0.75 to 1.5 s. Votes report the leases
// that may remain. A new leader serves at once, but inherited fetches, and the deadlines of their transactions, wait until those have
// ended or their holders have responded. So do all outputs once an entry ends such a fetch or changes the endpoints
// (leader/fetches/earlier_leases.go).
//
// # Connections and replies
//
// Requests share HTTP/2 connections if an https service offers them. With HTTP/1.1 each has its own, so that no surplus
// reply reaches another request. Only a read_only endpoint with public_keys reuses HTTP/1.1 connections, and it needs
// http2 for HTTP/2. A connection is replaced after a failure, after a minute, or after 2 to 4 idle seconds; give the
// service a longer keep-alive timeout. One with effects is also replaced before the server's expected GOAWAY.
//
// A signed blank reply for struct{} that no key verifies is kept like any invalid signature, because it may be complete.
//
// Each leader has a circuit breaker per endpoint. It opens after 20 consecutive fetches have failed in the ways of the
// first two rows, or when 429s outnumber the other replies. Fetches then wait unclaimed and delay no Cancel. One is sent
// as a probe every 0.1 to 1 s, or after a Retry-After of up to 5 s. After a success, the concurrency doubles per round
// trip.
package fetches
