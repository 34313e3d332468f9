# The recorded log of format version 3

## Problem

Format version 4 corrects `Apply` in many places, and a group at version 3 must still compute its release's bytes. Only results from
that release can show a missing guard. [recorded-format-log.md](recorded-format-log.md) did the same for version 2.

## Method

A copy of commit `cfa96f1` wrote the entries of every state that began empty in the tests of the engine, the SDK, the examples and the
simulator: 9,371 logs, or 1,915 without prefixes of others. That copy then replayed each log alone, with statement coverage, and stored
one hash per entry over the history block, the attested hash and the state hash. A greedy cover by new blocks per compressed byte,
repeated four times, chose 157 logs.

## Result

9,131 entries take 1.5 MB and replay in 0.8 s, in `TestEntriesOfVersion3AreAppliedAsByItsRelease`. Most logs continue from a dump of the release.
They reach 77% of the package's statements. The functions that they miss are queries, predictions, invariant checks, the writing of dumps and
the import from version 2. Coverage does not show a missing guard on a new limit that no recorded entry reaches.
