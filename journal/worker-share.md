# Workers for a slow program

## Problem

400 steps of 60 ms raised the p99 of other programs to 2.0 s. Every replica repeats a step, so ten nodes filled all cores. A low priority [did not help](chunk-shares.md), probably
because a worker still slows the other hardware thread of its core.

## Rule

The leader paces a very expensive program while cheap ones run 2,048 tasks per second or more. It gets between a quarter of a worker and eight. That number halves after a batch during which a
third of the window was active, and otherwise grows by 0.5 per second. Its batches may then have a single task. Followers need no rule, because they replay at the leader's pace.

## Measurements

`freight bench --case slow-program --groups 2` at 30,000/s on 32 cores, one run each.

| Build | Steps | Suspended | Duration | p99 of the others |
|---|---|---|---|---|
| Before | 400 | 300,000 | | 2.0 s |
| A share, with batches of four | 160 | 1 million | 18.1 s | 431 ms, with peaks 7 s apart, probably snapshots |
| Batches of one, and growth by time | 400 | 3 million | 14.2 s | **275 ms**, against a limit of 250 |

In the last run the load ended 8 s after the burst began, and the rest of the burst ran without a limit.

## What failed

The first version applied the share whenever the window was in use. Four simulated schedules failed, because a program that was alone in its group limited itself.
