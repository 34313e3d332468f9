# Format 5 against PostgreSQL and Restate

## Problem

Only [the first release](first-release-figures.md#against-other-systems) had been compared with other systems. Rates vary between hosts, so the comparison needs runs made back to back.

## Method

One virtual machine with 32 AMD EPYC vCPUs ran three rounds of SQL, Restate and Reprise (commit `782fa91a`), in that order. Each system had fresh servers, fsync, one disk and
the same 16 cores, which also ran its load generator and feed. There were 10,000 shippers and 2,000 carriers. CPU excludes the load generator and the feed. Every check of balances passed.

    taskset -c 0-15 freight bench --groups 1 --case capacity --shippers 10000 --carriers 2000 --suspended 10000

The other systems ran in a separate harness, which is not in this repository. SQL is two single-statement transactions per contract on PostgreSQL 18.6.
Restate 1.8.1 has a workflow per contract, a virtual object per account and 8 partitions.

| Difference | Reprise | SQL and Restate |
|---|---|---|
| Copies | Five replicas, each of which runs the program | PostgreSQL has no replica; Restate has three copies on five nodes |
| Rate | Acknowledged starts, from the 20th to the 90th percentile; all contracts then have to finish | Settled contracts in 6 s, including the drain |
| Concurrency | Best of 2,048, 8,192 and 16,384 outstanding | Best of three probes of 3 s: 16, 32 and 64 clients for SQL; 16, 64 and 256 for Restate |
| Zipf exponent | 1.205 | 1.1, so the top accounts are less contended |
| Contract | Also has deadlines, cancellation and aborts; 10,000 are suspended | The proof follows the start at once |
| Feed latency | 5 ms | None added |

No system had a latency limit. The first release's figure had one, and two groups, so it is not comparable with this one.

## Results

| Round | Reprise | SQL | Restate | Reprise's rate over SQL's, Restate's | vCPU wait during the other systems, s |
|---|---|---|---|---|---|
| 1 | 21,047/s, 443 µs | 1,407/s, 2,635 µs | 125/s, 61 ms | 15, 168 | 313 |
| 2 | 28,337/s, 497 µs | 2,643/s, 1,848 µs | 148/s, 56 ms | 11, 191 | 102 |
| 3 | 29,794/s, 411 µs | 2,533/s, 2,217 µs | 176/s, 54 ms | 12, 169 | 85 |

**The host was contended**, most of all in round 1. The vCPU wait is the time that the vCPUs waited for the host, summed over a run of 74-80 s. Reprise's best loops had 47, 12 and 6 s of steal time.
The rate ratios probably overstate the difference: in the first comparison SQL reached 4,066-4,306/s and Restate 209/s, and Reprise's median here is 7 and 136 times that.
SQL used 3.7-6.0 times Reprise's CPU per contract.

- All five replicas attested 88-93% of Reprise's commits at this peak.
- The highest rates of a probe were 2,814/s for SQL and 178/s for Restate.
- Restate did best with the most clients that were tried, as did Reprise in two rounds, so their peaks may be higher.
- Uniform accounts, where SQL was 2.4-2.9 times faster than with Zipf in the first comparison, were not repeated.
