// Package leader connects the roles that only the leader of a group has. Each role is a package below this one, whose
// comment states its invariants:
//
//   - admission decides which writes enter the log, and answers them.
//   - steps executes runnable transactions.
//   - fetches sends their requests.
//   - intents lets them commit in other groups without a prepare.
//   - streams exchanges chunks with other groups.
//   - migration moves transactions to another deployment.
//   - scheduler decides when waiting work begins.
//   - proposals turns the commands of all others into log entries.
//
// A Leader exists for one term, from the moment that all earlier entries are applied. It holds no state
// that matters afterwards: it only proposes commands, which Apply validates, and acts on applied state.
// Nothing therefore leaves the node before its cause is committed, and attestation.OutputGate holds it back until a
// peer has confirmed that state.
//
// # Stages
//
// The Leader runs on the state stage, with the reads and the migrations. Everything else belongs to its dispatcher,
// which runs on the scheduling stage and never touches the state. The dispatcher gets one stateview.AppliedEntry per
// entry, and the answers to its queries, in one ordered stream; see term.StateLink. It therefore sees the state as it was
// after some applied entry, and to it every later entry is still in flight.
//
// An ID stays in admission until its entry arrives, and a query reads the open transactions and the history in one event,
// so a known ID is never absent from all three.
package leader
