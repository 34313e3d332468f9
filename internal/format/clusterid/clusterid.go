// Package clusterid defines the ID of a cluster that was restored from a backup:
//
//	ORIGIN.restored-BACKUP[-LABEL]
//
// Nodes and clients refuse a peer with another cluster ID. BACKUP therefore keeps the cluster apart from its
// source, and keeps nodes that were restored from different backups apart from each other. ORIGIN is the ID of
// the cluster that was not restored. Idempotency keys derive from it, so a restore does not change them.
package clusterid

import "strings"

const restoredSeparator = ".restored-"

// GetOrigin returns the ORIGIN of a restored cluster's ID, and any other ID as it is.
func GetOrigin(clusterID string) string {
	origin, _, _ := strings.Cut(clusterID, restoredSeparator)
	return origin
}

// NewRestored returns the ID, without a label, for the restore of a backup of the cluster sourceID.
func NewRestored(sourceID, backupID string) string {
	return GetOrigin(sourceID) + restoredSeparator + backupID
}

// IsRestored reports whether clusterID is NewRestored(sourceID, backupID) with or without a label.
func IsRestored(clusterID, sourceID, backupID string) bool {
	expected := NewRestored(sourceID, backupID)
	return clusterID == expected || strings.HasPrefix(clusterID, expected+"-")
}
