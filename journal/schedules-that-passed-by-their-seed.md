# Four schedules passed only by their seed

Two more statuses at each start of a node shifted the simulator's random numbers, and four tests failed at seed 0. All four also failed at other seeds without that change,
so any change of timing could have broken them. A model traced them. No seed or limit was changed.

| Test | Failed seeds of 8, before the shift | Cause | Change |
|---|---|---|---|
| `TestOnlyTerminateAbortsTransactionThatStaysRunnable` | 6 | The cancellation overtook the start. | It waits for the start. |
| `TestSlowStepsAreBoundedAndRefuseStartsAtTheBacklogLimit` | 1 | First attempts, which the limit of 512 does not cover, lasted beyond the fixed 2 s. | The 2 s begin once each step has had an attempt. |
| `TestBusyRouteIsNotReplaced` | 1 | The second relay served another peer: the first relay itself, whose direct link the busy route fills. | Segments for a relay in use are not counted. |
| `TestPublicationSharesItsEntryWithTheStepsOfItsWaiters` | 1 | A message waits for no predicted step, and the workers' delays are random. | The validation ends last, and 30 transactions precede the publication. |

Afterwards the first and the third passed 12 seeds, and the fourth 40. The second passed 11: at seed 11 its first starts are never all acknowledged, which is not traced.
Without the 30 transactions, the fourth still failed 5 of 40 seeds, mostly with exactly 32 or 64 finished waiters; that cause is not traced either.
It fails if `maxPredictedWakeUps` is 100.
