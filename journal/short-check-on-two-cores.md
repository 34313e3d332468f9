# The short promise check fails on two busy cores

A developer, a model, ran `make test` on 2 of the 32 vCPUs of a busy machine. Only `TestShortCheck` failed. **That is still open.**

| Build | Result |
|---|---|
| `beda3aa2` | Writes took 3 to 8 s at the median, and status calls exceeded their 1 s timeout. The check saw no recovery, although the node's log showed it. |
| `f0952fa8` | Both CPUs were 80 to 99% busy. The other group committed nothing in the second half of one outage. |
| `cfa96f1`, at the same time on two other vCPUs | It passed in 222 s, at 64 to 100%. |
| `f0952fa8` without the values of 16 KiB, as an experiment | As in the first row. The guess that those values caused it was wrong. |

The load is open loop, and was already near the capacity of two CPUs. The probable cause is the [CPU cost of the corrections](cost-of-version-4.md); no profile was taken.
The rate was not lowered, because that would make a failing fault test less strict.
