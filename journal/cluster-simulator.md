# The cluster simulator

## Problem

The promises concern moments that a client cannot see: when an entry became durable, and which record a replica replayed.
100,000 schedules must also fit into minutes, so a schedule has about 100 ms of CPU.

## Decisions

Only the chosen options were built, except where a figure says otherwise.

- **The checker applies the log itself.** Taking results from the first replica to apply fails when that replica's state is the
  altered one. The copy, with all models, took 5.9% of the CPU profile.
- **Durability is checked on the bytes.** Waiting for a power loss to expose a missing `fsync` needs three unlucky machines.
  Instead the checker searches each machine's synced log bytes for the entry's random seed when the entry is first applied.
  The planted bug is caught at the first entry of the first seed.
- **Replies are checked against verdicts, not acknowledgments.** A read must see every transaction whose verdict was applied
  anywhere before it began. That is stronger than the promise, holds by the same argument, and needs no search over orders.
- **One interpreted program instead of a program per primitive.** Its random input combines locks, selects and cancelled branches.
- **Leaks are found by use.** The last transactions reserve each whole balance, take each lock and receive each remaining message.
- **Clients know who claims to lead.** That saves redirects, and sends requests to deposed leaders on purpose.

## Bugs found in the system

| First seed | Bug | Fix |
|---|---|---|
| 1 | The memory dump synced its file without flushing its buffered writer. Every small snapshot failed to load, so a restart condemned a sound replica. 71 of the first 108 schedules failed. | Sync through the writer. |
| 2750, 2895 | A leader with altered state sent its snapshot to two followers. The three were then the majority, and the two sound replicas discarded their data. | [snapshot-confirmation.md](snapshot-confirmation.md) |
| 1449, 4148, 8969 | The first version of that fix accepted a hash at the snapshot's own index, which is taken before the snapshot. | Require a later index. |
| 101215 | The second version gave up its wait only while a leader was known. A node that lost its leader during a download kept reporting the download, which hid its request for an operator. | Cancel the snapshot when the leader's arrives. |
| 1787 | A leader's executable was corrupt, but tasks of a second deployment kept resetting the queue's failure. The file was never checked, and three transactions hung. | Track failures per deployment. |
| 2436, 7330 | A follower with altered balances wrote history, restarted before the difference was noticed, and skipped those blocks on replay. It kept wrong records, and the hash chain did not cover them. | The chain covers audits. Replay compares the last stored block, and a history that is ahead of the log is corrupt. |

The seeds refer to the code at the time. Since any change moves them, `plant` has bugs that undo the fixes of the memory
dump, the confirmation and the history. It did not catch the undone fix of seed 1787 within minutes on two cores, so that has a scripted test.

## Wrong checks and guesses

- "A start that is submitted after an activation was applied uses the new deployment" was too strong (seed 2130). A follower can apply an
  entry before a leader whose disk is slow. The check now counts from the acknowledgment.
- "A node whose role is not leader only replays" (seed 664). The role changes one event before the leader's queue is closed. The check
  now asks whether the leader's state exists.
- An injected `cpu_limit` hid the rejection of an invalid input (seed 415), and the executions of an altered replica were not recorded
  although its earlier attestations are valid (seed 128649). Both were errors of the simulator.
- "No request body reaches a non-idempotent endpoint twice" (seed 182022). A leader with altered executions issued the same body as a second
  operation, under its own claim and key, and the transaction then aborted with `replay_mismatch`. Only the last step was attested, so a faulty
  leader could send any fetch ([fetch-attestation.md](fetch-attestation.md) ends that). The check now counts operations, and still rejects the second one unless an alteration was injected.
- I expected 33 waiters to spread a wake-up over entries. It takes 545. The coverage assertion showed that no schedule had done so.
- 30,000 schedules without a failure looked like enough. The planted bugs showed otherwise:

| Planted bug | Lowest seed before | Change | Lowest seed after |
|---|---|---|---|
| No read index | none of 3,000 | Pause and isolate a leader, and ask it first after its successor commits | 61 |
| No first wait of a read | 735 | Read each changed key alone as soon as the outcome is reported | 74 |
| A disk behind its marker is trusted | 711 | Longer schedules for one group, and a rollback of a bare majority | 134 |

  The same change added altered balances and the comparison of all histories, and the next 8,000 schedules found the last two bugs above.

## Cost

The first working version took 76 ms of CPU per schedule over 3,000 seeds on a shared machine, at 16,800 events each. Allocation was 30%
of the profile, background jobs 27%, `Apply` 16% and programs 5%. Nothing was worth special code, and executions are not memoized.

## After the release commands were added

Seeds 200565 and 203375: a start that was applied just after a pause lost its first step, and with it the flag that disables cancellation, so a client could
cancel a program whose first statement forbids that. The flag is now kept.

Seed 241564: a byte in the version field of a memory dump flipped between the snapshot's verification and its loading. The node took it for a newer format and
stopped for good, instead of rebuilding. The version is now stored with its inverse.

Seed 268481 was an error in a check. A leader with altered workers ended a transaction with the correct completion, while another field of its step differed.
The check did not count that as an execution, and so refused its attestation. It now counts an altered execution only if the completion is byte for byte the correct one.
