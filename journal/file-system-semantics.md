# Fragments in statfs, and missing names on NFS

**Free space.** Linux counts a file system's blocks in `Frsize`, and the node multiplied them by `Bsize`. virtiofs reports 4 KiB and 1 MiB, so the free space was 256 times too large and the
disk reserve never applied. The three callers now use Pebble's `GetDiskUsage`, at no cost. `TestFileSystemIsCountedInFragments` mounts a FUSE file system with those sizes, and is skipped without the right to mount.

**NFS.** A client caches a missing name for up to 60 s by default, and `open` does not bypass that (`lookupcache` in nfs(5)). A node could overlook the mark `sealed` or `abandoned` of another machine.
A directory store now reports no name as missing on such a mount, but an error that names `lookupcache=positive`. It reads the list of mounts until one check has passed.

- The check is not in `Open`, which runs on the replica's loop and must not wait for a stalled server.
- Opening the parent directory first would need no option, but relies on the granularity of its modification time, and on a mount without `nocto`.
- Cost: each look-up of a missing name goes to the server, and an existing mount needs the option before the upgrade.

No NFS server was available, so neither the stale answer nor the refusal has been observed on NFS. The test replaces the list of mounts.
