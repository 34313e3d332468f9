# A model of intents and of reads in one pass

**Problem.** An earlier probe had modelled commits under intents and reads in one pass, and had found no violation in 200,000 seeds. It had no amounts, reservations, moves or restores,
never trimmed an outbox, and applied each received commit at once. Those cases had only arguments.

**Decision.** `internal/testing/intentmodel` models them, with the rules that the engine and the reads implement. A model was preferred to more schedules of the simulator, because a run takes about 1.3 ms,
and some rules need more than 10,000 runs to matter. The simulator and the [counter check](counter-check.md) test the code itself.

**What the earlier design lacked.** These holes were found by comparing it with the code of format 6, while the model was designed. Each is now a mutation that the model detects.

| Earlier design | Counterexample | Rule |
|---|---|---|
| Frames carry epochs, so a cut with a decision has its intent | The archive selects its cut by stream positions alone. It can have the commit in an outbox, and no intent. A read after the restore misses that commit. | A point names the owner's sequence of the intents that it has used. |
| An intent needs a counter below 2^62 | A later prepared or local credit fills the counter, and the commit under the intent overflows. | That credit waits for the end of the intents. Renewals are refused meanwhile, or it starves on a hot key. |
| Each intent has a quota | Renewals add up while the stream is stalled. | The quota belongs to the stream. Only a reset restores it, and the owner refuses IDs above its window. |
| The owner's leader chooses a refusal before it logs | An entry in flight fills the counter first. | `Apply` refuses. |
| Each group raises its floor before it reports a move | A finished transaction that only credits the key has no row in the source, and addresses it after the move. | It prepares before the report. |
| A floor follows the commits that used it | The owner defers a commit, and the floor or a barrier's answer overtakes it. | Such a commit is applied in the order of its stream. |
| A home answers with its unacknowledged commits | A reported commit above the read's timestamp arrives after the sample, and is trimmed before the query. Neither side asks for a second pass. | The home's clock bounds the commits that its answer omits. |
| The owner adds those commits without waiting for its log | An owner that was deposed after its proof lacks what its successor has acknowledged. | The answer names its first position, which the owner must have applied. |
| A read asks the homes that it finds at its start | A prepare in an entry in flight gets a timestamp below the read's. | The prepares are listed again once the clock has reached that timestamp. |

The runs found one more. If a transaction requests an intent again whenever its answer has expired, and the owner takes longer than an intent lasts, every answer arrives too late and the requests sustain the owner's backlog.
A decision therefore follows a timeout, and prepares.

**Results.** 100,000 seeds had no violation. They had 1.3 million reads, 335,000 second passes, 406,000 uses of an intent, 856,000 refusals, 553,000 overflows, 113,000 moves and 125,000 restores.
All 45 mutations are detected, 38 of them within 1,000 seeds. The rarest are a home without a proof of leadership (18,444 seeds), an intent on a moving key (13,513) and a floor that stays during a move (8,654).
The last two need a key that moves away and back under one intent. They stayed undetected until some runs raised no floor during their faults.

**A wrong alarm.** The first check of refusals counted commits that a restore had undone as missed.
