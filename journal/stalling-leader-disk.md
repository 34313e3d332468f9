# A leader whose disk stalled again and again kept leading

Found by an independent test, by a model.

**Symptom.** The leader's file system was frozen for 1.2 s, ran for 20 ms, and so on. After 40 s it still led, and the median payment took 3.0 s instead of 18 ms.

**Cause.** The handover used [the fastest of the last eight writes](slow-leader.md), and one write between two stalls reset that. Each stall stayed below the 2 s of a disk fault.

**Fix.** `consensus/write_meter.go` weights stalls by time: those of at least 50 ms count once they have taken half of the last 4 s, which no single one can. A peer reports its latest stall for twice its duration,
so replicas on one disk do not hand over to each other.

**Wrong guesses.** A peer first remembered its stalls for the same 4 s, which delayed the handover to one that had just recovered. The first test stalled all queues of the simulated disk, so its
starts waited for their look-ups and wrote nothing.

**Tests.** `TestLeaderWithRepeatedDiskStallsHandsOver`. Only the original script runs on real processes, because freezing a file system needs root.

**Cost and limits.** A list of at most 80 stalls. A disk that stalls for less than half of the time keeps its leader.
