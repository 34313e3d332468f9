// Package client is the Go client of a Reprise cluster.
//
// A Client sends each request to the leader of the group that it concerns, batches concurrent writes,
// and retries with the same ID until the call's context ends. A write that fails with an error that
// matches ErrOutcomeUnknown may or may not take effect; with any other error it has no effect.
//
// Inputs and payloads are Go values, mapped as by encoding/json. Use json.RawMessage to pass JSON text.
//
// # Values
//
// Results and map values are Value, which has Decode and prints as JSON. Decode returns ErrExpired for the result of a
// commit with Transaction.Expired, and ErrNoValue for that of any transaction that has not committed, or an absent map
// entry.
//
// # Errors
//
// Errors are *Error. If the context or Close ended the retries, the error also matches the context's error or ErrClosed.
//
// # One address
//
// If no other address of the topology answers within 2 s of connecting, the client and the CLI send all calls through a
// given proxy or tunnel, and fail over to the other given addresses. localhost, 127.0.0.1 and [::1] count as one host.
//
// # Batching
//
// A write to an idle group is sent at once. Under load a batch leaves when it has half as many writes as are unanswered,
// or after 2 ms; starts after up to 10 ms on more than 12 groups.
// Messages, cancellations and each program's starts have separate batches, up to 20 in flight per group.
//
// # Overload
//
// A refusal pauses its scope and halves that scope's writes in flight. They then grow by up to 128 per round trip, oldest
// first. A group that serves no write gets only a batch of 256 after each pause.
//
// # Backpressure
//
// Each group has a queue for starts, one for cancellations and one for messages, each of 262,144 writes and 64 MiB
// (WithQueueLimits). A write to a full queue blocks, or with WithRefusalWhenFull fails with ErrOverloaded.
//
// # Failures
//
// After 200 ms without an answer the client probes the node. It leaves the node as soon as another one leads the group, or
// after 1.5 s of silence. A slow leader that answers probes gets 10 s per batch.
package client
