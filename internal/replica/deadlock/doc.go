// Package deadlock finds cycles of lock waits, outside Apply. It has no replicated state.
//
// # Rule
//
// A transaction waits for another if any of its branches is queued for a lock that the other holds. The modes do not matter:
// a shared request is queued only behind an exclusive holder, or behind an exclusive request that waits for every
// holder. A transaction that holds no lock is therefore on no cycle.
//
// A deadlock is a cycle whose waits and holds have all existed at one instant, both at their owners and at their homes.
// The rank of a transaction is the earliest timeout among its waits that are on a cycle, then its home and its number. The
// victim of each cycle is its transaction with the lowest rank, and each wait of a victim that is on a cycle fails.
// That ends every cycle, and the highest rank of each strongly connected component continues. Its program may still
// abort, also for an error from an earlier round that it has not yet read.
//
// # Rounds
//
// A round has four phases. Each begins when the previous one has ended, and only if a cycle remains.
//
//  1. Every owner lists the waits and the holds of its locks that have waiters.
//  2. The homes confirm those that are on cycles, and name the last chunk that may release each.
//  3. The owners confirm them, once they have applied that chunk.
//  4. The homes log the victims. Apply ignores a wait that has ended.
//
// A request that has ended never returns. One that phase 1 has listed, from however old a state, and that is confirmed
// later, has thus existed at the end of phase 1. A leader confirms only after it has checked its leadership with a majority. A
// request without a confirmation is left out, so an unreachable group hides only the cycles that involve it.
//
// # Detectors
//
// There is no coordinator. Each leader whose lock queues have changed runs a round, unless the leader of a lower group
// that reaches all groups is running them. Ranks are stored times, so detectors that see the same cycles choose the same
// victims. A clock offset between groups affects only that choice.
package deadlock
