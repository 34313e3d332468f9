// Package compatibility opens the files that each release has written.
//
// # Fixtures of each release
//
// tests/compatibility/testdata/fixtures has one archive of at most 4 MiB per release, which make test opens with the
// present code. Never change or delete one. To add that of a new release:
//
//	go test ./tests/compatibility -run TestWriteFixture -write-fixture v1.2.3
//
// The command refuses a name that exists, and adds the archive only after it has passed its own checks.
//
//   - The data directories of two groups: finished, suspended and held transactions, reservations, locks, buffered
//     messages, subscriptions, an unacknowledged outbox and revocations: The nodes start as after a power cut. Outcomes,
//     balances and reservations are unchanged, repeated IDs are duplicates, and every open transaction commits, some after
//     a migration.
//   - A backup of that cluster, without the outbox: The same, after backup verify, a restore and its resumption.
//   - An audit file: Its hash, replay and signature verify.
//   - Credentials and tokens, whose keys are for tests only: TLS handshakes succeed, scopes apply, and the stored keys
//     issue a certificate and a token.
//   - What nodes and workers wrote to each other: The SDK gives the recorded results for the recorded tasks, and the
//     worker pool accepts the recorded responses.
//
// The checks set the nodes' clocks to 30 days after the archive was written, so nothing in it expires.
//
// The archive's deployment is a shell script that starts testdata/program, which the test builds with the archive's
// release.
//
// TestDataOfEarlierReleasesOpensWhole lets the executables of each earlier release write data directories, a backup and,
// from format version 5 on, an archive. They are under load, with open transactions in every state. It converts and
// restores the data, also with SIGKILL at each step.
// -installed PATH tests the reprise of a release archive.
//
// Without the build tag release, all of this covers only the previous release. With it, the earlier ones pass through their
// bridges as docs/upgrade.md describes, and TestBridgePassesItsOwnTests runs the tests of the code that only a bridge has.
package compatibility
