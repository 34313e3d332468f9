# The bridge accepts a program of the new SDK

**Found by** an independent test, by a model, once. The upgrade's steps forbid that deployment.

**How it showed.** The bridge of format 5 staged the program. After the conversion, deploying the same file was refused, because a name "would be both a Map and an UnlockedMap".

**Cause.** The bridge is the fourth release, and drops the new fields of a manifest.

**Not fixed.** It was examined by reading. The command does not know an executable's SDK, and programs of the earlier one must stay deployable, so the refusal needs a new bridge.
