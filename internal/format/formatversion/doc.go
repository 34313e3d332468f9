// Package formatversion has the version of the replicated format: log entries, the behavior of Apply,
// snapshots and the messages between groups.
//
// An executable implements one version, and must write the same bytes and compute the same state hash as every other
// executable of that version.
//
// Data reaches a new version as the logical rows of export.proto. The files are in internal/replica/engine:
//
//  1. The earlier release stops steps and the log time, finishes the work in progress, and seals the state (seal.go). A
//     backup's undecided transactions become runnable again.
//  2. It exports the rows (each export.go).
//  3. The new release imports them, and derives counts, indexes, timers and locks (import.go). The result depends only on
//     the rows, so replicas compare its hash.
//
// To change a released version:
//
//  1. Make the last release of the present version a bridge, in buildinfo.Bridges. With REPRISE_FORMAT6_SUCCESSOR set, a
//     node seals, exports and hands over (internal/node/successor.go), and reprise export-backup exports a backup. That
//     fixes the rows of proto/reprise/export. Rename its command, and give it the export-archive of the previous bridge.
//  2. Raise formatversion.Latest, the peer handshake's version, that of the identity file and the name of a converted
//     snapshot, so that the two releases refuse each other's connections and data. Extend replica.isBridgeEntry.
//  3. Give each new durable field a new field in export.proto, and export and import it. Derive it from earlier rows in
//     the importer. An import writes no history, so work that can end a transaction gets a timer.
//  4. Make the upgrade handle added and removed groups. No version before 6 can resize a cluster, so admin/upgrade
//     expects a status from every group index, and no test seals a resized cluster.
//  5. Before the release, pin the new fingerprint in fingerprint_test.go. After it, add its fixture to tests/compatibility.
//
// Each bridge is a branch from its release, joined with git merge -s ours. The tests of the versions 2 to 4 are on the
// first. To change a bridge, commit on top of its Commit, join again and update that field. Tests build the bridges and the
// earlier releases, so they need a clone that is not shallow.
//
//   - TestRowsCoverEveryField, TestRandomStatesSurviveExportAndImport: An export and an import lose nothing.
//   - internal/replica/importtest: Stored exports of every release open, and their transactions finish.
//   - tests/compatibility: The same for data directories, backups and archives of the real releases.
//   - TestRollingUpgradeUnderLoad: Releases with equal versions upgrade node by node.
package formatversion
