package objectstore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func TestDirectoryOnNFSNeedsALookupCacheWithoutMissingNames(t *testing.T) {
	t.Cleanup(func() { listMounts = procfs.GetMounts })
	for _, test := range []struct {
		fileSystemType, lookupCache string
		isRefused                   bool
	}{{"nfs", "", true}, {"nfs4", "", true}, {"nfs4", "pos", false}, {"nfs", "none", false}, {"ext4", "", false}} {
		// The mounts of this machine get the type and the option, and the mount of /proc those of a refused one.
		listMounts = func() ([]*procfs.MountInfo, error) {
			mounts, err := procfs.GetMounts()
			for _, mount := range mounts {
				if mount.FSType == "proc" {
					mount.FSType = "nfs"
					continue
				}
				mount.FSType = test.fileSystemType
				if test.lookupCache != "" {
					mount.SuperOptions["lookupcache"] = test.lookupCache
				}
			}
			return mounts, err
		}
		// Unlike a file of overlayfs or btrfs, /dev has the device number of its mount, as on NFS.
		store, _ := Open(t.Context(), "file:///dev")
		if _, err := store.HasObject("sealed"); strings.Contains(fmt.Sprint(err), "lookupcache=positive") != test.isRefused {
			t.Errorf("%+v has the error %v", test, err)
		}
	}
}
