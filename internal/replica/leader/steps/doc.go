// Package steps executes runnable transactions and proposes their steps.
//
// It also executes ahead: when a command that is not yet committed will probably add a known choice to a
// record, the step on that record runs at once and follows the command into the log, which saves a log
// round. The commands are messages, publications, replies, chunks of other groups, and steps; see Lookahead.
// A wrong prediction is harmless, because Apply voids a step whose record hash differs.
//
// Invariants:
//
//  1. Only the latest Run of a transaction is proposed, and only behind the commands on which its record rests.
//  2. A transaction that was reported as runnable has a Run or waits in a queue, unless its deployment or group is paused.
//
// A waiting task is withdrawn from the workers once its transaction has ended or changed, or its deployment is paused. A
// client's write whose task still waits after 30 s, or after a change of the active deployment, is refused with
// overloaded.
package steps
