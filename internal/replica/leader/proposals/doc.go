// Package proposals batches the commands of a leader's roles into entries, and appends those to the log.
//
// Invariants:
//
//  1. Entries are proposed and applied in the order in which they were opened, without gaps, or the term ends.
//  2. Each callback of an entry runs once: when that entry is applied, or at the end of the term.
//  3. An entry cuts for every backup epoch that was observed before its proposal; see BackupManager.
package proposals
