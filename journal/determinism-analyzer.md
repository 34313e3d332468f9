# The determinism analyzer

## Problem

The analyzer runs in every `reprise dev` and `deploy`, and a finding stops the build. It has to be quick, see through
packages, and raise few false alarms.

## Decisions

**Tables for the standard library.** `fmt.Sprintf` reaches a `sync.Pool` and `encoding/json` has global caches, so
their source would be all findings. They and the SDK are described by tables, and the driver loads them from export
data. The tutorial's program takes 0.28-0.30 s. The first run, which had to compile the dependencies, took 6.6 s, so
vet uses the flags of the deployment build and runs after it. A program that imports Pebble and Cobra took 27 s with
compilation (all on a shared machine).

**Facts are graphs, not verdicts.** Whether a variable is mutable, and which types implement an interface, is known
only in an importer. Each package therefore exports its references, and each pass searches the union.

**Roots are functions with a `*Tx` parameter.** Tracing the argument of `NewProgram` would lose programs that come
from a factory or a wrapper, and would check no library by itself. The cost is that an unused function is checked too.

**Syntax trees, not SSA.** The checks of map loops and the suppression comments are about statements and lines. An SSA
version was not built. Writes through pointers are followed by a summary per parameter, and by aliases in source order.

**Map loops are checked against commutative forms.** Reporting every loop would flag sums and collect-then-sort.

## What failed

A probe with 13 nondeterministic lines, and with ordinary uses of a decimal and a UUID library, gave no false alarm
and six misses. Two were an append through a method and a call of a local closure in a map loop; both are now found.
`time.Unix(...).Hour()` depended on the machine's zone, which `Serve` now sets to UTC. A returned pointer to a global,
a custom iterator and `%p` remain, and are documented.
