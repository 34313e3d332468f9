# A graceful stop during a rolling upgrade lost replies

**Found by** a model's review of [the earlier fix](shutdown-lost-replies.md). In the simulator, stopping all nodes during a payment gave an unknown outcome,
under a leader of either release.

**Cause:** the previous release sends neither `stopping` nor `required_slots`. A new leader counted such followers as staying, and released the others. A new
follower read the absent field as its release.

**Fix:** a leader counts only on followers that would announce their stop. Under an old leader, a follower stays while its own state has a claimed fetch,
unless a majority still runs after 4 s.

**Cost:** in a mixed group, stopping a new follower pauses the claims of a new leader until 2 s after its exit, or takes up to 4 s longer under an old one.

**Limit:** an old follower exits at once. If three of them stop, no new node can commit the reply.

**Test:** `TestShutdownOfAMixedGroupLosesNoReply`. It imitates the previous release by its statuses and its condition for exiting.
