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
package fetches
