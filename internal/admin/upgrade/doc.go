// Package upgrade moves a cluster or a backup of the previous format version to the present one.
//
// The bridge is the last release of that version with an exporter. Nodes run it until an upgrade is committed.
//
// An attempt drains all groups, seals them, waits until their replicas have converted the sealed states, and commits.
// The log of group 0 alone decides between the commit and the end of an attempt, and all nodes follow it. Group 0 is
// therefore the first to drain and the last to be sealed: if the caller dies before that, its drain times out, and every
// group serves again. Each step names its attempt, so a delayed or repeated one is void.
//
// # The conversion
//
// Each item has a step, and then what happens if the command dies in it.
//
//   - Wait: A majority of every group that is not retired runs the bridge. No answering node may run an earlier release
//     or lack disk space, and no leader may report an obstacle; The cluster serves.
//   - Pause: No write, step, timer, request or move starts, and the source of an undecided move aborts it. Requests in
//     flight, commits and messages between groups finish within --drain-timeout (30 s); The cluster serves again after 10 s.
//   - Convert: Each group logs a seal. Every replica exports its state as rows and builds a snapshot from them. A majority
//     of each group must get the same hash; The cluster stays paused until the command is repeated, or --abort.
//   - Commit: Group 0 logs the commit. Each node activates its snapshot, and continues with the present version. From here
//     on, only a backup leads back; The nodes finish by themselves.
package upgrade
