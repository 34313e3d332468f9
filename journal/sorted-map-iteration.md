# Vet reports every unsorted iteration over a Go map

## Problem

Vet accepted a loop over a map if it could show that the iterations commute. That analysis had grown to 1,073 lines in
five files, one rule for each report: callbacks, competing constants, accumulations behind methods, sends by value.
Five plain loops still passed, and each can abort with `replay_mismatch`. So can a loop that vet permitted on purpose:
two transfers that fail for different reasons. Whether iterations commute is undecidable, so the list cannot end.

## Options

| Option | Result |
|---|---|
| Further rules | Earlier ones caused [false findings](vet-false-positives-in-map-order.md), and left other misses. |
| Fix the order in the SDK | Go seeds each map in its runtime, and has no hook. |
| Report every iteration that is not sorted first | Chosen. The rule has 49 lines, and the automatic fix 101. |

## Decision

The rule also reports harmless loops, such as integer sums, so the fix must be automatic and keep their meaning.
Ranging over `slices.Sorted(maps.Keys(m))` with a look-up in the body does not: it evaluates `m` twice, and visits
entries that the loop has deleted. `reprise.SortByKey` avoids both, and makes the fix two insertions.

`slices.SortedFunc` was first accepted for all keys. An independent check, by a model, ranked bidders by their price: ties keep the map's order.
It is now accepted only for keys without an order of their own, such as structs.

The cost is a finding for each map loop that a program reaches in a downloaded library, which needs
`//reprise:ignore` on the call. Collecting keys in a loop and sorting them afterwards is reported too: recognizing
that form was the first of the old rules.

All ten loops of `analyzer/testdata/unsorted` are reported, including the five earlier misses, and none after `--fix`.
