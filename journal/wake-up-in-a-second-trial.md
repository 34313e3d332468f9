# A second trial with `--wake` failed its check

**Found** while rehearsing a run on separate machines: `freight bench --rate 2000,2000 --wake 1000` reported 1,000 contracts that committed before their arrival.

**Cause.** Every trace named the burst's voyage `v-wake`. The cluster retains an arrival, so the second trial's contracts rightly settled at once. The generator was wrong, not the cluster.

**Fix.** The name includes the serial number of the trace's first contract. `TestTracesOfASequenceWakeDifferentVoyages` fails without that.
