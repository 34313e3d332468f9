# A leader's wrong clock defeated the safeguards of a seal

**Found by** an independent test, by a model.

**Symptoms.** With a leader that was two minutes slow, `restore seal` stopped a running cluster for good without `--stop-source`. With one that was an hour fast, it waited an hour for the source's last requests.

**Cause.** A segment's upload time came from the uploader's own clock, although two clocks of a group may be wrong.

**Fix.** It is the time of the group's clocks, and at least that of the segment's last entry. A node that has no samples of its peers still uses its own, which that bound keeps from being too early.

**Test.** `TestUploadTimeIgnoresTheWrongClockOfALeader`, and the finder's two cases on real processes.
