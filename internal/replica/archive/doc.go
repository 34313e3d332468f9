// Package archive copies each group's log and snapshots to an object store, and selects what a restore reads from it.
//
// A timeline holds the objects of one cluster ID. A restored cluster begins a new one in the same store.
//
//	cluster-ID/plan                     the sealed plan from which the cluster was restored
//	cluster-ID/sealed                   a restore has begun to seal the logs
//	cluster-ID/executables/SHA256
//	cluster-ID/revocations/NUMBER       all revoked tokens; only the latest list is kept
//	cluster-ID/group-N/log/SEQ/UENCE    a segment of the log, or the seal that ends it
//	cluster-ID/group-N/snapshots/NUMBER names its files; it shares the unchanged ones with its predecessor
//	cluster-ID/group-N/files/NAME
//	cluster-ID/group-N/history/RANGE    the history's blocks up to the latest snapshot
//	cluster-ID/group-N/abandoned        the group has continued without this archive
//	cluster-ID/receipts/group-N/...     proves that the segment, seal, list or mark with the same name has existed;
//	                                    these are in the witness, if the archive has that second store
//	cluster-ID/receipts/group-N/reached/INDEX  a replica has found the log without this entry, which it has had
//
// A point describes a group after one entry. The cut has the latest point of each group such that all have the same shard map,
// and every chunk between two groups is either applied by its receiver or still in its sender's outbox. Safety rests on these rules:
//
//  1. A request with effects leaves only once its claim is released: in the cut, or up to a stored bypassed point.
//     A leader knows only some points, which can only lower the cut.
//  2. A segment is created only if its sequence is free, so any replica may upload, and a seal ends the log for all.
//  3. A segment follows the previous segment or a stored snapshot, and every object follows those that it needs.
//     So each stored point can be restored, also after the log has overflowed. A segment counts as stored only once it has
//     a receipt, so its loss is evident even if it is the last. No replica continues a log that is shorter than it has been.
//  4. A request leaves only within LeaseDuration of the start of its leader's last upload, so a sealed source stops.
//  5. A restore is exact if no timeline has a released claim beyond its cut, the receipts prove that each log is complete,
//     and each log ends shortly before the source's stop. Any other holds all requests with effects.
//  6. A client or a program learns of an abort only once a stored point of its own group counts it. That point can be outside the
//     cut, so a restore reads the aborts of each log up to its end.
//
// Epochs only make the cut advance. A leader logs a frame under at least its sender's epoch, so the ends of one epoch in
// all groups form a cut. Without that alignment, each point would depend on a later one of another group.
package archive
