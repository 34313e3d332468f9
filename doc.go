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
package reprise
