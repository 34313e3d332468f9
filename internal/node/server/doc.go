// Package server implements the client API on top of one node.
//
// # Memory limits
//
// A body counts as it arrives. Before a node refuses a request, it ends those of that class whose callers have sent or
// received less than 64 KiB in a second. A stream for whose next batch the node has no memory gets empty batches until it
// has.
//
// Decoding adds 512 bytes per write, 96 per attribute, 32 per key part, and 128 per ID of a Lookup or key of a Read. A
// response counts as twice its size in protobuf, plus 512 bytes per transaction or 128 per value. Before a node loads an
// answer, it reserves memory for a large one. It waits up to 2 s for that memory (4 s for a Read), and then answers
// overloaded. Reads that wait for an unavailable group have a separate budget.
//
// # Headers
//
//   - Authorization: Bearer TOKEN: Required on a cluster with credentials.
//   - Reprise-No-Forward: 1: The node answers not_leader instead of forwarding.
//   - Reprise-Cluster-Id: ID: A node of another cluster answers unavailable. The ID is escaped as in a URL query.
//   - Reprise-Partial-Lookup: 1: Lookup does not fail for an unavailable group. Its transactions have the status unavailable.
//   - Reprise-Group: Sent by the Go client and by forwarding nodes: the group and shard map that they expect. Any other
//     node answers unavailable.
//
// Nodes refuse the requests of web pages on other origins.
//
// # Cursors
//
// Cursors are opaque integers that ascend within a group. One that is beyond the end, from another group or cluster, or
// from the part of a history that a restore has undone fails with failed_precondition, and the message names a cursor with
// which to continue. The check uses a 20-bit checksum, so it misses one foreign cursor in a million, or more in an expired
// part of the history.
//
// # Cancellation
//
// Success means that the transaction has aborted, and that its reservations are free unless the outcome has
// release_pending. duplicate is true if another attempt or cause aborted it, and was_cancelled then tells whether the code
// is cancelled. A node repeats a single call for 5 s. In a Submit with further writes, or with Reprise-No-Forward, an
// attempt fails after 0.5 s. Retry it, as the Go client does:
//
//   - outcome_unknown with cancellation_pending: The request is durable and undecided. Lookup has the same flag, and
//     reprise tx describe names what it awaits.
//   - outcome_unknown with caused_abort: This attempt has aborted the transaction, whose outcome is not reported yet.
//   - overloaded: This attempt had no effect.
//
// # Payloads in protobuf
//
// In protobuf, Payload.cbor is enough for a request, and a float of any width then means its exact value. A response also
// has json if converting cbor to JSON would change the value; prefer it. To send exact JSON, set json, encoding =
// PAYLOAD_ENCODING_JSON, and cbor to the nearest CBOR, which programs of worker protocol 1 read.
package server
