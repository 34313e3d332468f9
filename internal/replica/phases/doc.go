// Package phases measures where the time of a sample of the transactions goes, on the leader of their home group.
//
// A resumption begins with a start, with a later stage, or with the end of a wait for a message or a timer. It ends with
// the confirmed outcome, or with the next such wait. Its Phase values divide that time without gaps or overlaps: where
// work overlaps, such as attestations and a prepare, the later one gets only the time by which it outlasts the other.
//
// The Sampler runs on the state stage. It selects the resumptions, and describes what each entry has done to them. The
// Tracer runs on the scheduling stage, and adds the times at which the leader's roles act. Both exist for one term, and
// share one Recorder with all other terms of the process. Nothing here modifies the state or affects an entry.
package phases
