# A growing map value overwrote its key

## How it showed

Independent checks of storage, of the engine and of client histories, each by a model, found that a committed `Map.Set`
could vanish without any fault. A fourth found the consequences: an older value returned and paid twice, a counter of
the same name was overwritten, and snapshots and backups could not be written or loaded.

## Cause

`MutableRecord.TrySetValue` rewrote a cache slot with a key that pointed into that slot. If the value's length needed a
longer varint (128 or 16,384 bytes) and the slot had room, the header overwrote the start of the key before the key was
copied. The checksum was computed afterwards, so it covered the damage. Every test used counters or map values of a few bytes.

## Fix

The key and the value are copied first whenever the header changes its size. Cloning only the key, as first suggested,
leaves a value that points into the slot exposed in the same way. The cost is two allocations for such a write, and was
not measured. A stored counter that is truncated or has trailing bytes is now refused by `Apply`, reads, exports and `Load`.
[repairing-lost-map-values.md](repairing-lost-map-values.md) covers existing data.

## The same kind elsewhere

`MutableTable`, `Table`, `CellTable`, `Set`, the data store, `fifo`, `allocator`, the record table and the arena are now
compared with maps and slices, with lengths around each varint and size class boundary, arguments that point into the
container, eviction and reloading. The indexes, `Multimap`, `Timeline` and `flatmap` already had such tests.

The random tests found nothing further. Reading the code for boundaries found one bug: `Table.Put` had no limit, while
`Table.Load` refused records above 16 MiB. One chunk of the outbox is one record, so a snapshot with a large chunk was
unloadable. `Load` now bounds its allocation by its input instead. The root's limit of 64 MiB had the same form, and is gone too.

## Tests

`TestValueChangesInPlaceBetweenAllHeaderSizes`, `TestMutableTableMatchesMap`, `TestStoreMatchesMapWhileValuesGrowAndShrink`
and `TestTableLoadsEveryValueThatItStores` fail on the previous code. `TestMalformedCounterIsRefused` covers counters.
The map values of the simulator and of the promise check now cross both boundaries in both directions.

A later check of storage, by a model, found that the upgrade from format version 2 triggered the defect by replaying an
intact log. `TestUpgradeFromVersion2KeepsRegrownMapValue` covers that.
