# vet missed four ways to write a global

**Found by** an independent test, by a model: `Into(&global)`, a map in a copied struct, `slices.Delete` and `url.Values.Add`.

**Cause:** the table of mutating functions lacked them and their siblings, and only pointers, maps and slices counted as aliases.

**Fix:** a copied struct is an alias for writes through its fields, until one of its references is replaced. That keeps the usual `maps.Clone` free of findings, and misses a write through a second field after it.

**Test:** `changeGlobalsIndirectly` and `changeCopy` in `analyzer/testdata`.
