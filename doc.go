// Package reprise is the SDK for writing transactions that can wait for hours and still commit
// atomically.
//
// A program is an ordinary function of a [Tx] and an input. It reserves funds on a [Counter], locks
// entries of a [Map], waits on a [Channel] or [Topic], and calls an [Endpoint]. Returning a result
// commits all its effects at once; returning an error aborts it and releases everything that it held.
// The main function of a deployable executable calls [Serve].
//
// # Determinism
//
// A waiting transaction is stored as its input and the answers that it has received. To resume it, and
// to verify it on other replicas, the function is executed again from the start with the same
// answers. It must therefore depend only on its input and on what this package returns: no clock,
// random source, I/O, mutable global variable, go statement or native select. Use [Tx.Now],
// [Tx.Random], [Endpoint.Fetch], [Tx.Go] and [Tx.Select] instead. Iterate over a Go map
// with [SortByKey]. The command reprise vet and package reprisetest find violations.
//
// A call that has to wait unwinds the stack with a panic. Deferred functions run then, but cannot use
// the Tx, and recovering does not let the program continue.
//
// # Errors
//
// Conditions that a program can handle are returned as errors. An invalid key, an unencodable value
// or an exceeded limit instead aborts the transaction with the code invalid_argument or
// limit_exceeded, and the call does not return.
//
// # Values
//
// Inputs, results, messages and map values are encoded like JSON, following their json struct tags.
// If the type of an input, message or reply has a method Validate() error, a program receives only
// values that pass it.
//
// An absent payload is the zero value. Invalid UTF-8, and a map value or message that does not decode from its own encoding,
// abort with invalid_argument. A value that does not decode or validate has these results:
//
//   - An input: the start is refused with the field's name, also for an unknown field.
//   - A message or publication: a client's send is refused, and a program's aborts it with invalid_argument. If another
//     deployment has accepted it, the [Receiver] rejects it.
//   - A reply: [ErrUndecodableReply], or the fetch waits for an operator.
//   - A map value: [ErrUndecodableValue].
//
// # Limits
//
// Values are stored as CBOR. One that CBOR would change, such as 19.90 or a time with an offset, is also stored as JSON, and
// both forms count. Error messages and diagnostics are truncated to 4 KiB. A request has at most 64 KiB, and its path and
// headers 16 KiB.
//
// A step, which is one execution up to the next suspension, may use 1 s of user CPU time (4 s while its worker holds more
// than 64 MiB), and be blocked for 1 s. The times count anew from each recorded answer. A step that takes more than 50 ms is
// executed again in a process of its own, and delays the later steps of its batch by up to those 50 ms. A machine that
// cannot supply these resources delays the step. From 16 answers on, the worker keeps an execution alive instead of
// repeating it, so a transaction's execution time is linear in its suspensions.
//
// # Order of messages
//
// Each receiver gets the messages of one key in order, also through several cases of one Select. One that an abort, a
// cancelled wait or a rejection makes available again can follow later ones. If a Select has keys of several groups, and
// other waits match its message too, that key delivers the next message only after a round trip between the groups.
// Receivers and messages are indexed by key, sender and attribute, so many receivers with different filters can share a key.
//
// # Idempotency keys
//
// By default a key derives from the position of the branch, which counts the calls of [Tx.Go] since its parent's last
// [Tx.Wait]. It does not depend on other waits or on the order in which branches run, and on the body only if the endpoint
// is read-only. A retry after a timeout with [ErrFetchFailed] keeps the key if its body is equal apart from results of
// [Tx.Now], as a Unix time, or in UTC as RFC 3339, time.DateTime or String().
//
// # Migration
//
// A migration replays an open transaction on another deployment. It moves only if the new code
//
//   - accepts its input and any inherited follow-up, makes the same request for every recorded choice, and does not panic;
//   - accepts every message that the old code accepts, and reads the same values from its input, messages, map values and
//     replies;
//   - issues each pending operation with the same number, kind and arguments;
//   - keeps the reply type struct{} of a recorded or pending fetch, because its reply is not checked;
//   - gives each recorded, pending or cancelled fetch the same idempotency key, and is not of an SDK that predates the
//     transaction's keys;
//   - has cancelled the same operations; and
//   - for a suspended transaction, waits at the same point, with no further operation.
//
// An operation is a call that waits, numbered from 0 in the order of issue; Receive, Select and Sleep all have the kind
// select. A choice is a recorded answer, and a pending operation has none yet. The record keeps only a digest of each
// request, so a refusal describes the new request and cannot show which argument differs.
//
// Each Go field, element and map entry that the old code has read must exist in the new code, with the same value. The new
// types may add a field, rename a Go field that keeps its JSON name, and remove a field that the recorded value lacks.
// Underlying types must stay the same, apart from pointers: int64 cannot become float64 or int32, whose arithmetic differs.
// A held transaction may also get a value where the old code read zero or failed to decode. If the old code crashes on a
// message that it has not yet consumed, or panics on one that the new code rejects, the two are compared up to that message.
//
// # Messages of another type
//
// A message is validated by the newest deployment that declares its channel or topic. If the transaction that would receive
// a channel message is suspended on another deployment, and its home group owns the key, that deployment must accept the
// message too. A key that equals the transaction's ID is always owned by its home group. In every other case an older
// program rejects a message that it cannot decode or validate:
//
//   - The message stays available to others. 'reprise tx describe' shows it, and the reasons of the last 16 rejections.
//   - The receiver waits on at the end of the key's queue, for what remains of its timeout by the clock of its home group.
//   - After a migration it is offered its rejected channel messages again. A rejected publication stays skipped.
//   - The message leaves the record, and counts toward no limit. Only if another branch gets an answer before the rejection
//     do its ID, its sender and the reason count toward the record's size.
package reprise
