// Package importtest imports the stored exports of every earlier release. The files in testdata are the output of
// a bridge's `export-backup` for the backups that tests/compatibility records.
package importtest
