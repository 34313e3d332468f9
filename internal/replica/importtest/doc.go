// Package importtest imports the stored exports of the previous release. The files in testdata are the output of
// its bridge's `export-backup` for the backup that tests/compatibility records.
package importtest
