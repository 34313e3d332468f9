# The layout of internal/

## Problem

`internal/` had 69 sibling directories at the first release, and 74 after the fixes of format version 3. Product code, test
infrastructure and tools stood side by side, and nothing kept the core from importing the API.

## Options

| Option | Assessment |
|---|---|
| Nest by layer, and merge the small packages | Fewer packages, but names such as `limits.Deadline` for an abort code. The SDK would also link more of the server. |
| Nest by layer, and keep the packages | Chosen: 14 directories. No identifier changes its package name, except `release`, which became `deploy`. |

The review's proposal put `transport` and `fetch` under `platform`, and `server` under `rpc`. Both give cycles between layers:
the first two import `topology`, which imports `platform`, and `server` imports `auth`, which imports `rpc`. They are
parts of the process, so they went under `node`. `TestImportsFollowTheLayers` holds the directions.

## What the compiler did not catch

The move and the renames were scripted. Two things broke silently: the simulator's memory damage finds fields by
reflection, and a test passed `-X` with a package's new path to the linker of the previous release, which ignores an unknown symbol.

## Cost

Commit `195da95` (before) against `90dc9c0` (after all structure changes), alternating on one 32-core machine:
`freight bench --groups 4 --rate 20000 --suspended 300000 --duration 15s`.

| | CPU per contract, µs | p50, ms | p99, ms | Steal time, CPU s |
|---|---|---|---|---|
| Before | 782, 809, 808, 807 | 247, 62, 58, 48 | 820, 135, 111, 80 | 138, 65, 60, 16 |
| After | 814, 811, 828, 757 | 54, 60, 55, 45 | 124, 107, 98, 70 | 47, 66, 39, 0 |

The median CPU differs by 0.7%, within the spread of the runs. Latency follows the steal time. The simulator's digests were
equal before and after the changes to `leader` (600 seeds) and `replica` (200 seeds).
