# Intents instead of prepares

## The problem

A contract took 9 round trips and 4 fsyncs in series, and three of those round trips and one fsync were the prepare: the confirmation of the last step, the chunk, the owner's commit and confirmation, and the answer.
An earlier probe on 48 simulated groups had a p50/p99 of 49/64 ms with prepares, and 39/56 ms with a prototype of intents. That prototype had no floors, quotas, moves or restores.
This entry is about the replicated protocol. The leader's half and the reads have their own.

## Why not simply skip the prepare

The home can check a credit or a reserved debit alone. But its owner then cannot tell whether a commit is in transit, and in the earlier probe reads were wrong in every run.
The keys that a home may commit without asking are the keys that are unreadable while it is down. A watermark of all homes makes that every key, and a reservation as a permission makes it
every shipper with an open contract. An intent limits it to the counters of the last 100 ms.

## What the design had wrong

The design was checked against the code, and then in a model. These parts changed before anything ran.

| First design | What breaks | Built instead |
|---|---|---|
| The owner's leader refuses before it logs. | An entry in flight can start a move or commit a large credit in between. | `Apply` refuses, and the output hash covers its answers. |
| A decision names its lowest ID. | Floors differ by stream, so one old intent would void the others, and an answer from before a move would pass the floor of the new owner. | One ID for each owner. |
| IDs come from a replicated counter. | Requests precede the log, so no counter covers those in flight. | A window of 2^24 IDs above each floor, which the owner enforces. Adding 2^24 ends every intent that can exist. One operation serves a new leader, a move, a removal, a drain and the quota. |
| An intent permits credits of 2^40. | The home would need a sum for each ID, and a decision the ID of each counter. A large prepared credit could also take the room. | One sum for each stream, and a reset at 2^46. With at most 2^16 rows that is 2^62. A credit that reaches 2^62 waits for the end of the intents, and suspends their renewal. |
| Each group raises its floor before a move. | A finished transaction with only a credit has no row in the source. Its later `PREPARE` would cross the change of the map. | The home first prepares all such transactions, and from then on a move runs as in format 6. |
| Epochs on the frames keep a cut consistent. | The archive chooses its cut by stream positions, so it could have a commit without its intent. | The decision names the owner's sequence, and that is one more dependency of a cut. |
| `Apply` may defer a commit, and checks the floor then. | The transaction would have to store its intents. In the owner, a deferred commit would have no prepare that makes a floor, a read or a move wait. | A commit that cannot follow its decision prepares. The owner never defers one, so its size is bounded. |

## Options that were not built

| Option | Why not |
|---|---|
| Prepare only the participants without an intent | The commit waits for the slowest participant anyway, and every later rule would have two cases. |
| After a restore, treat each counter as having an intent of every group | It needs no change of the archive, but a cut could have a credit without the debit that made room for it. |
| Keep only a hash of each reserved address in the home | It saves about 20 bytes for each contract. But a collision would pass a debit without funds, and the leader needs the address to ask. |
| Export the home's list of reservations | Format 6 has none, and a moved transaction usually leaves other holds behind. Such a transaction prepares once, as before. |
| One message for all commits of an entry | The prefetch and the read-ahead of holds work by message. Only credits without a hold are summed, which covers the hot carriers. |
| A logged confirmation before an answer | It cost 3 ms in the earlier probe. The answer waits for the commit and a peer's equal hash, like a read-only request. |

Two further shortcuts were measured in that probe, and rejected. Sending a fetch before its step has committed, and replaying an uncommitted choice, would together have given 27/41 ms.
The first lets a service see a request whose cause never commits, and the second lets a replica replay a reply that a new leader replaces.

## Costs

- A read, a program's `Get` and a refused `Reserve` wait for each home with an intent on the counter. The latter two take one or two barriers, which are rounds through both logs.
- A failing reservation no longer waits for another group's transaction that has ended and is undecided, whether that credits the counter or holds a reservation on it.
  So its result in those milliseconds [depends on that transaction's home](reservation-and-undecided-holder.md) again, which an independent check on real processes showed in three of three runs.
  The home could delay its answer to the barrier until such transactions are decided. But a barrier names no counter, so one slow replay or one unreachable third group would delay every refusal, `Get` and lock timeout
  in that owner by up to 1 s. That was not built. A request that came a moment earlier was always refused, and the SDK's documents now promise funds only from the reported outcome on.
- A suspended contract stores the address and the amount of its remote reservation.

## Measurements

`go test ./internal/replica/engine -run '^$' -bench 'Apply/groups=3/audits=false' -suspended 200000 -benchtime 150000x`, alternately with `-prepares`, on four shared cores.
It is the time of one replica of every group, for one contract.

| | Three runs, µs | Allocated bytes |
|---|---|---|
| Prepares | 30.8, 33.6, 34.1 | 1,970-2,000 |
| Intents | 29.4, 29.4, 30.6 | 2,280 |

So `Apply` costs about a tenth less. The sum of credits was not measured by itself.

## Checks

`TestRandomCounterStepsUnderIntents` has a leader that loses, delays and repeats requests, raises floors at random and names ended intents, beside moves, conversions and credits at the limit.
It requires an intent for each effect from the decision on, fresh reads, no refusal of a reported credit, and exact balances. 500 seeds passed.

Of 16 mutations of the engine, the first tests caught 13. They missed a reservation that is freed without a debit and without an intent, after a move and after an import, and a chunk that grows past its limit.
The test now checks the holds of each commit too, and the tests catch all 16.
