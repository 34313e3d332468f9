// Package confirmationmodel decides whether a rule for releasing outputs can keep the replay check. It shares no code with the
// packages that it describes: attestation and replica.
//
// Five replicas apply and store one entry, in every order. One of them, or two followers alike, may have damaged memory. At any
// moment all processes restart, up to two disks are then absent, and the others replay the entry. A defect may make that replay
// differ from the first application. The group has these obligations:
//
//   - No output has a damaged hash, or belongs to an entry that is on no remaining disk.
//   - After a correct replay it serves, because damaged memory must stop no healthy replica.
//   - After a different replay it halts if the output has left.
//
// The restarted group sees only its disks and its replay, and cannot tell which of two hashes is the correct one. So if two
// executions with opposite obligations look alike, no rule of recovery exists, and the model returns both as a counterexample.
// Otherwise it checks the simplest rule: halt if a hash on a disk has two witnesses and differs from the replay.
//
// The model has no terms and no time. The leader learns of each step at once, because a delay only postpones its own steps.
// journal/leader-hash.md has the results.
package confirmationmodel
