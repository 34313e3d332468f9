# Apply decides a cancellation

**Problem.** The leader delayed a cancellation while it guessed that earlier work was under way: for at most 16 steps and 2 s, behind
barriers, and with suspended requests. Each bound let `Cancel` overtake an acknowledged message, and each suspension could decide a race.
19 tests of known issues showed this. A deadline or a `Cancel` could also refund an escrow while a bank paid.

**Rule.** A cancellation is one log command. The program runs on the inputs that preceded it, and aborts where it would wait or issue a
request with effects. A deadline after such a request begins the same procedure. `engine/cancellation.go` and `abort_rules.go` state the rules.

## Options

| Option | Result |
|---|---|
| Let the program run on | An earlier probe sent 30 payments after `Cancel`. |
| Hide later inputs | The model commits after a timeout that hid an acknowledged message (seed 352). |
| The owner stores the cut and answers once it is due | Not built. Every path that unblocks a waiter would need a hook. |
| The owner is stateless, and the home repeats a check | Chosen. All state is one field of the transaction. The cost is a round trip per repetition, after 10 ms to 1 s, while a fence, a scan or a prepared holder delays the answer. |
| Park a late answer until the other owners have answered | Not built. Local channel and topic cases share one hold, which a grant ends. |
| Record the late answer, and count it as work if another owner had an earlier message | Chosen. The program gets the message that it would get without the cancellation. |

## Model

The randomized model of the initial design had no claims. A copy got claims, lost replies, refusals, overdue transactions, and the last option instead of
parking. 100,000 seeds had no violation, with 4,740 overdue transactions, 360 refusals after a payment and 1,979 late answers. It detects the
19 earlier mistakes and 5 new ones. It omits holds after failures, follow-ups, and a second `Cancel` after a refusal.

The copy failed at seed 19,324: a deadline began a second cancellation, which took a report of the first for its own. Checks therefore carry the
cancellation's sequence. `TestOrderOfCallsAloneDecidesCancellation` is the model's sequential check on the simulator.

## Departures from the initial design

- A step that would issue a payment is not applied and stops the program. The abort then waits for attempts in flight. Aborting at once fails at seed 310.
- Any request that may have been processed makes a deadline run the program on, not only an unresolved one. Otherwise a reply 1 ms before the deadline
  would abort, and one 1 ms after it would commit. An overdue transaction gets a new internal deadline, because scans are ordered by deadline.
- The default deadline does not abort a protected transaction, because nobody chose it.
- `AllowAbort` is a flag of each step, not an operation. Earlier SDKs omit the opposite flag, and a migration can add the call without changing a record.
- A follow-up reads its cause through a recorded operation. Its input is thus exactly what was validated, and `Apply` encodes no payload.
- A follow-up's ID ends with a counter that places it in the parent's shard, so existing clients route it correctly. The search takes 4,096 hashes on average.
- A hold after a failed commit undoes the prepares, which would otherwise block reservations for as long as the operator takes.
- The leader logs no "blocked" report. Every attempt with effects is claimed and ended in the log, so `Apply` derives it.
- A commit lists the requests whose replies its program has not used. A check with a bank found 216 commits that had cancelled a paying branch, and none showed the payment.
