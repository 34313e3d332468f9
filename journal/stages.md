# Long contracts: stages, deadlines, recipients and patches

A trial that built a settlement service from the manual needed a state machine of 180 lines for payouts per leg, and lost the escrow on a
cancellation. The default deadline aborted a 30-day voyage, a dispute after settlement was acknowledged, and a hotfix that added a step migrated 0 of 2,001
contracts. Those figures are earlier probes. The options below were compared by reading the code; only the chosen ones were built, and none was timed.

## Stages

| Question | Chosen | Rejected |
|---|---|---|
| A stage in the history | A derived ID in the same shard. The ID index, `Wait` and consumers that deduplicate by ID need no change. Finding it takes 4,096 hashes on average. | Several outcomes per ID: such consumers would drop postings, and pollers would take a stage for the end. |
| A stage in the state | A new transaction number | The same number: a repeated decision, a deferred answer or the reply to a cancelled fetch would reach the next stage. |
| What it inherits | A marker at the beginning of the record, which tasks, hashes, exports and audits already cover | Fields in each of those |
| Taking the escrow | `Reserve` uses the inherited amount first, so one function serves as every stage. | A separate call: a stage that calls `Reserve` again would reserve twice. |
| `StartOnAbort` | Lasts until it is replaced. `ContinueWithFollowUp` replaces or removes it in the commit. | Ending it with its stage, which was built first so that it would never compensate a committed payment. In an independent trial, 42 of 796 terminations then fell between a commit and the next call, and started no follow-up. A removal in the next stage would have the same gap. |

The first design missed three things. Scans omit new numbers, so a list or a migration would skip a transaction that continues meanwhile; it now keeps a scan number.
A stage would see the same publication again, so it inherits the topic positions. A cancellation with new cuts in each stage would lose against a stream of messages, so it keeps its cuts.

An inherited follow-up is only in the marker, so it needs no new state. It does not imply `AllowAbort`, or a later stage that pays would lose its protection unnoticed.

An outcome that passes on reservations was at first never deferred, because the successor's abort could overtake it and leak them. One entry could then end any number of large
transactions. Moving the reservations at once and deferring the rest costs as much as the whole outcome. So it is deferred whole, and a task behind it holds back the successor's prepare, abort and local steps.

## No default deadline

Keeping the timer of 7 days and ignoring it was rejected: owners drop a wait at its deadline, so it would lose its position. A transaction without a deadline instead has a
retention period that moves as the default deadline did. Each stage has its own, or a nightly job would retain every surplus message.

## Recipients

The recipient is the key. The message is then in the recipient's shard, so one look-up decides the refusal. With a free key, either each send would
need a round trip to the home group, or each `Select` a second case there. Programs cannot name a recipient, because the refusal would need a check of the history in the prepare.

## Patches

Deciding `IsPatched` by the next recorded operation fails in audits, which do not know the operations that were never answered. So true is an operation, and false is a marker that the migration appends.
