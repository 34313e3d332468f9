# Comparing engines by replay

A change of the engine's representation changes its state hash and its snapshots, so replicas of two builds cannot check each other. `replay compare` applies one log with both builds, and compares what leaves the engine:
history blocks, chunks and changed values. [docs/simulator.md](../docs/simulator.md#comparing-two-engines) has the commands.

The baseline is 23.1, 25.1 and 25.0 µs of CPU time per outcome, in three replays of one log on 4 shared cores. The log is that of the documented bench: one group, 100,000 suspended contracts and 40,000 outcomes in 13,513 entries.
It has no traffic between groups, which only the logs of the simulator cover so far.

A comparison of a commit with itself found that log and 8 simulated ones equal. A test plants a difference, and the comparison reports it. No two different engines have been compared yet.
