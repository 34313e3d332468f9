# The upgrade procedure stopped the nodes during a payment

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Thirty contracts queued for one lock, and each then called a non-idempotent endpoint. The list of waiting fetches was empty between two holders,
so the operator stopped the old nodes. The next contract was paid and aborted with `outcome_unknown`, in three of three runs.

**Cause.** The manual asked for a pause only if a sleep or timeout could lead to a request.

**Fix.** The procedure always pauses. It also says that `cluster status --wait` fails during the pause, and that the old command cannot back up or verify version 4.

**Test.** None in the repository, because the old executables cause the loss. In the finder's control run with the pause, all 30 contracts committed.
