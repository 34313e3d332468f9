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
// A release imports only the rows of the previous version. Earlier data passes through each bridge in turn.
//
// While a version is unreleased, its schema may change. Give each new durable field a field in export.proto, export and
// import it, and derive it from the rows of the previous version in the importer. A field that is empty in every sealed
// state needs only a line in TestRowsCoverEveryField. An import writes no history, so work that can end a transaction
// gets a timer. Before the release, pin the fingerprint in fingerprint_test.go. After it, add its fixture to
// tests/compatibility.
//
// To change a released version:
//
//  1. Make its last release a bridge, in buildinfo.Bridges. With REPRISE_FORMAT7_SUCCESSOR set, a node seals, exports and
//     hands over (internal/node/successor.go), and reprise export-backup exports a backup. That fixes the rows of
//     proto/reprise/export. Rename its command, and give it the export-archive of the previous bridge. Let it report as
//     an obstacle whatever the new release has no code for.
//  2. Raise formatversion.Latest, the peer handshake's version, that of the identity file and the name of a converted
//     snapshot, so that the two releases refuse each other's connections and data.
//  3. Delete the code that derives fields from the rows of the version before.
//
// Each bridge is a branch from its release, joined with git merge -s ours. It has the tests of the code that only it still
// has. To change a bridge, commit on top of its Commit, join again and update that field. Tests build the bridges and the
// earlier releases, so they need a clone that is not shallow.
//
//   - TestRowsCoverEveryField, TestRandomStatesSurviveExportAndImport: An export and an import lose nothing.
//   - internal/replica/importtest: Stored exports of the previous release open, and their transactions finish.
//   - tests/compatibility: The same for data directories, backups and archives of the real releases.
//   - TestRollingUpgradeUnderLoad: Releases with equal versions upgrade node by node.
package formatversion
