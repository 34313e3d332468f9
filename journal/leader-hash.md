# The leader's own hash in its entry

**Refuted by a model, and not built.** Outputs still wait for the logged confirmation.

## The problem

An output waits for two round trips: its entry's commit, and that of the entry with the confirmation. With [intents](intents.md), a contract pays that second one once, and so does each start and each read.
It is about 6 ms of a read's 21 to 23 on 48 simulated groups. It exists for the replay check: if all replicas restart and replay the log differently, none may serve a state that contradicts an output.
[Hashes in a separate file](stored-hashes.md) had removed it once, and had stopped healthy groups.

The remaining idea was that the leader applies an entry first, and writes its own hash into it. The output would leave at the commit and one follower's equal hash.
Two conditions had to hold: the replay check stays whole, and a wrong hash of the leader stops no healthy replica.

## The counterexample

| | A defect in the replay | A damaged leader |
|---|---|---|
| The leader logs the hash x | It is correct. | It is wrong. |
| The entry commits | A follower reports x, and the output leaves. | The followers report y, and no output leaves. |
| All five processes restart | The defect gives y on every replica. | The correct replay gives y on every replica. |
| The disks have | The entry with x | The entry with x |
| The group must | Halt, because y contradicts the output | Serve, because all replicas are healthy |

The restarted group sees the same in both cases, so no rule of recovery can meet both conditions. What differs is the follower's answer, and that was only in memory.
Waiting for all four followers changes nothing. The case needs no lost disk and no absent node.

## The model

`internal/testing/confirmationmodel` enumerates every order in which five replicas apply and store one entry, with every restart and up to two absent disks. It searches for two executions
with equal disks and opposite obligations, so its refutations hold for any rule of recovery. `go test -v` prints each counterexample.

| An output waits for the commit, and for | Result |
|---|---|
| **A logged hash of the leader and a peer, or of three followers** | Passes. Without the peer, with two followers or on two disks it fails. |
| A peer's equal hash | Refuted by the replay's defect alone |
| That, with the leader's hash in the entry | Refuted by a damaged leader. Without that fault, a rule exists. |
| The hashes of three followers in a separate file | Refuted by a damaged follower, and also by a damaged file, each with two absent nodes. These are the two triggers that ended that design. |
| The leader's hash in the entry, and a mark of equality in the logs of two followers | Refuted by the loss of those two disks |
| The same with three followers, and the marks in a separate file | Refuted by a damaged file with two absent nodes |
| **The same with three followers, and the marks in the log** | Passes |

So the evidence must have two witnesses, and must be on three disks before the output leaves. A single surviving copy then suffices to halt, and nobody has to count absent replicas.

## What the last row would cost

It is the only variant in the model that saves the round trip. It was not built or measured, and the model covers only its release rule.

- The leader applies before it sends, and a follower before its fsync, or it syncs twice. Two applications thus precede the commit in series. Today none does, and one follows it.
- The output needs the third fastest follower instead of the second. With two followers down it needs the logged confirmation, so both mechanisms remain.
- A mark belongs to one disk, so the log needs a record that is not replicated, and a new leader must collect the marks of a majority.
- The leader's state would be uncommitted. Every read, look-up and inspection would have to wait for the commit, and nearly every deposed leader would reload its state.

It pays where a round trip is much longer than two applications of an entry, as between regions. Within one region it would gain at most the 3 to 4 ms that a confirmation took in earlier probes, less those costs.
