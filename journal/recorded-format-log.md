# The recorded log of format version 2

[version-2-conversion.md](version-2-conversion.md) has since replaced the guards by a frozen package, which the recording now tests.

## Problem

Format version 3 changes `Apply` in many places, and a group at version 2 must still compute the release's bytes. An
executable with a version limit shares this tree's code, so it cannot show a missing guard. A recording can, but only
for the branches that it reaches.

## Method

A copy of commit `12928a9` wrote every entry that `Apply` received: 1,669 group logs from 120 random schedules, the
scripted schedules, the SDK's tests and the engine's tests. Each log was replayed alone with statement coverage. A
greedy cover, by new blocks per compressed byte and repeated for each source, chose 96 logs that reach every block that
any log below 1.5 MB reaches.

That left out restores, a repeated start, an oversized record and a malformed completion. Eight scripted logs add those and
a default TTL that ends while its recipient is open. `MarkRestored` is no entry, so a recorded entry has a flag for it.

## Result

About 6,000 entries take 830 kB and replay in 0.5 s. Each has the state hash and the hash of its history block, every
eighth the attested hash, and most logs have one dump, from which the test continues. Not reached: panics, collisions of
address hashes, a chunk that is sealed by its size, the release of an unknown transaction and a few malformed encodings.
