// Package upgrade moves a cluster or a backup of an earlier format version to the present one.
//
// A bridge is the last release of format version 4 or 5 with an exporter. Nodes run it until an upgrade is committed. Both
// lead directly to the present version.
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
//   - Wait: A majority of every group reaches the bridge's version, and converts any history of the first release. No
//     answering node may run an earlier release, lack disk space, or have another client address for a peer; The cluster serves.
//   - Pause: Writes get unavailable, which clients retry. No step, timer or request starts. Requests in flight, commits
//     and messages between groups finish within --drain-timeout (30 s); The cluster serves again after 10 s.
//   - Convert: Each group logs a seal. Every replica exports its state as rows and builds a snapshot from them. A majority
//     of each group must get the same hash; The cluster stays paused until --to 6 or --abort.
//   - Commit: Group 0 logs the commit. Each node activates its snapshot, and continues as version 6. From here on, only a
//     backup leads back; The nodes finish by themselves.
//
// # Lost map values
//
// Each item has the status of a damaged key, its meaning, and whether the key is quarantined.
//
//   - confirmed, counter_restored: The backup's history proves the value; no.
//   - replaced: A transaction has written or deleted the key after the loss, perhaps after a wrong read. other_value is
//     the lost one; yes.
//   - restored: The key has its lost value again, but may have been deleted since; yes.
//   - ambiguous: The order of the key's values is unknown; yes.
//   - name_lost: The first byte of the map's name is unknown; in each declared map that fits.
//   - counter_lost: A value may have overwritten the counter with the same name and key, which keeps only its reserved
//     amount; yes; only a backup converts.
//
// # Data of earlier releases
//
// Each item has format versions, what they did not store, and the consequence.
//
//   - 2: When a message was accepted, and whether its TTL was the default; Unless the history shows both, the message wins
//     against the timeout of a wait that began before the upgrade, and a TTL of up to 7 days is extended like the default.
//     An earlier open transaction or message narrows both.
//   - 2: The digest of a message; A repetition of its ID gets already_used.
//   - 2, 3: The digest of a start; Once the outcome has expired, a repetition of its ID gets already_used, and a tx.Start
//     with it start_conflict.
//   - 2, 3: The order in which deployments were first activated; They are ordered by their uploads. If a dry run stored
//     one before its predecessor, reprise deployment rollback can need its ID.
//   - 2 to 4: The endpoint of an answered request; An abort lists the request without it. The request counts as having
//     effects unless every endpoint is read_only.
package upgrade
