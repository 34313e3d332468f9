// Package workerpool executes programs in worker subprocesses.
//
// Batches run on an executable's shared workers, usually just one. When a shared worker ends in the
// middle of a batch, the interrupted task is only a suspect: it is executed again, alone in a new
// process and with the full CPU limit, and only that run can give it a failure code. The rest of the
// batch continues on the shared workers meanwhile.
//
// # Worker protocol 1
//
//   - A message that does not decode: protocol 1 consumes and skips it, and the timeout starts again; protocol 2:
//     Rejected.
//   - Set of a value with undeclared stored fields: protocol 1 erases them; protocol 2: Keeps them, or holds.
//   - An empty 2xx reply: protocol 1 returns the zero value; protocol 2: ErrUndecodableReply, except for struct{}.
//   - A credit to the empty key; a map value or message that does not decode from its own encoding: protocol 1 commits it;
//     protocol 2: invalid_argument.
//   - Values: protocol 1 has CBOR with json tags; protocol 2: As in encoding/json.
//
// The first release's Go client encodes some values differently, such as a ,string field or a decimal with more than 15
// digits. Repeating its message with such a value through the present client is a conflict, and has no second effect.
//
// A map value whose unknown fields were written by protocol 1 keeps that encoding. If that would change the argument of
// Set, such as the offset of a time, the transaction is held until a deployment declares those fields.
package workerpool
