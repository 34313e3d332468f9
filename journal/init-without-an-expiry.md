# An upgraded cluster could be initialized again at any time

**Found by** a model's review of the known issues.

**Symptom.** Only a new `cluster init` writes `init_expires_at`. With the topology of an earlier release, or one's own, `node init` on all lost disks gave a healthy cluster without its commits, however old it was.

**Cause.** [The argument](limits-of-a-restore.md) that such a topology has no date overlooked the credentials. The authority's expiry shows when it was created, in every release.

**Fix.** Without the field, the period ends 24 hours after that creation. `node init` gets no credentials in the documented commands, so it leaves an empty file, and the first start compares that file's time and deletes it.

| Rejected | Reason |
|---|---|
| Refuse every topology without the field | It breaks each installation that writes its own file, also a new one. |
| The topology file's modification time | Automation copies the file anew, and an image can give it any time. |
| The time of the first start | A late start of a new cluster would fail. |

**Remains.** Within the period, or with neither the field nor TLS, the inputs are those of a first installation.

**Cost.** A new cluster whose credentials are over a day old needs the field. The error says so.

**Test.** `TestOldCredentialsEndTheInitializationOfATopologyWithoutAnExpiry`, on real processes.

## The other losses of a restore or an old disk

The same review reread the arguments for [aborts and unlisted payments after a backup, and an abort during an outage of the archive](restore-undid-an-abort.md), for [a store that rolls back](limits-of-a-restore.md), and for [an old disk](old-disks-beyond-the-limit.md).
Each gives two runs with equal inputs, and no further input was found but one: a hypervisor's generation counter. It was not built, because no hypervisor was available to test it.
