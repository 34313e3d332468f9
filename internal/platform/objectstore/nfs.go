package objectstore

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listMounts is a variable for tests.
var listMounts = procfs.GetMounts

// checkLookupCache refuses an NFS mount that caches missing names, as it does by default for up to 60 s; see lookupcache in nfs(5). A node
// would overlook the marks that another machine has created meanwhile.
func checkLookupCache(device uint64) error {
	mounts, _ := listMounts() // Only Linux has the list.
	for _, mount := range mounts {
		isNFS := mount.FSType == "nfs" || mount.FSType == "nfs4"
		// The kernel omits the option for its default, lookupcache=all.
		if _, hasOption := mount.SuperOptions["lookupcache"]; isNFS && !hasOption && mount.MajorMinorVer == fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device)) {
			return fmt.Errorf("the archive's directory is on NFS, which caches missing names; mount %s with the option lookupcache=positive", mount.MountPoint)
		}
	}
	return nil
}
