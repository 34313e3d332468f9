# A flipped bit in a cache flag or in the map of accounts hid a value

**Found by** a model's review of the documented limits. It was reproduced in unit tests, not on a running cluster.

**How it showed.** With one bit flipped in `isLoading` or `isComplete`, the data store returned no value for a stored one. A flipped key in a `PointerMap`
hid its entry without an error. In the map of accounts, that entry has the prepared commits for which a read must wait. The state hash is incremental, so a peer would confirm such a read.

**Fix.** The flags that affect results are bytes with two valid values, and the pin count has parity. A `PointerMap` stores each key twice. Damage restarts the replica from its disk.

**Cost.** A slot of a `PointerMap` has 24 bytes instead of 16. The effect on speed was not measured.

**Tests.** `TestDamagedFlagHidesNoValue` and `TestDamagedPointerMapHidesNoValue`.
