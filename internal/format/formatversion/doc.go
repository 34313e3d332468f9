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
//  1. Make the last release of the present version the bridge, in buildinfo.BridgeCommit. It needs no change: with
//     REPRISE_FORMAT5_SUCCESSOR set, a node seals, exports and hands over (internal/node/successor.go), and reprise
//     export-backup exports a backup. That fixes the rows of proto/reprise/export.
//  2. Raise formatversion.Latest, the peer handshake's version and that of the identity file, so that the two releases
//     refuse each other's connections and data.
//  3. Give each new durable field a new field in export.proto, and export and import it. Derive it from earlier rows in
//     the importer. An import writes no history, so work that can end a transaction gets a timer.
//  4. Make the upgrade handle added and removed groups. No version before 5 can resize a cluster, so admin/upgrade
//     expects a status from every group index, and no test seals a resized cluster.
//  5. Before the release, pin the new fingerprint in fingerprint_test.go and add a fixture to tests/compatibility.
//
// The bridge of version 4 is a branch from the third release, joined with git merge -s ours. Its tests and those of the
// earlier formats are on that branch. To change it, commit on top of BridgeCommit, join again and update the constant.
// Tests build it and the earlier releases, so they need a clone that is not shallow.
//
//   - TestRowsCoverEveryField, TestRandomStatesSurviveExportAndImport: An export and an import lose nothing.
//   - internal/replica/importtest: Stored exports of every release open, and their transactions finish.
//   - tests/compatibility: The same for data directories and backups of the real releases.
//   - TestRollingUpgradeUnderLoad: Releases with equal versions upgrade node by node.
package formatversion
