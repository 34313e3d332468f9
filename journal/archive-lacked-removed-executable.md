# The archive lacked the executable of a removed deployment

**Found by** an independent test, by a model.

**How it showed.** A release was deployed, rolled back and removed during an outage of the archive. The cluster then became `healthy`. `restore plan` accepted a time at which that release
was active, but `restore node` failed, because its executable existed nowhere.

**Cause.** An upload stores the executables of the present state, not those of its entries. Nothing kept a deployment until then.

**Fix.** A leader removes an activated deployment only if the archive's cut is past its activation. That covers the command and the automatic removal.
The first version answered `unavailable`, whose retries ended with another node's error, so it is `failed_precondition`.

**Cost.** `deployment remove` is also refused just after an activation or a change of leader, until the next upload.

**Test.** `TestDeploymentIsRemovedOnlyAfterTheArchiveHasItsExecutable`. Its outage was first an empty directory. In one of ten runs under load the cluster continued its log there, which is another bug.
