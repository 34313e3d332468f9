# Four schedules passed only by their seed

Two more statuses at each start of a node shifted the simulator's random numbers, and four tests failed at seed 0. All four also failed at other seeds without that change,
so any change of timing could have broken them. A model traced them. No seed or limit was changed.

| Test | Failed seeds of 8, before the shift | Cause | Change |
|---|---|---|---|
| `TestOnlyTerminateAbortsTransactionThatStaysRunnable` | 6 | The cancellation overtook the start. | It waits for the start. |
| `TestSlowStepsAreBoundedAndRefuseStartsAtTheBacklogLimit` | 1 | A split batch among the starts; see below. | No batch is split. |
| `TestPublicationSharesItsEntryWithTheStepsOfItsWaiters` | 1 | The same. Also, a message waits for no predicted step, and the workers' delays are random. | No batch is split, and the validation ends last. |
| `TestBusyRouteIsNotReplaced` | 1 | The second relay served another peer: the first relay itself, whose direct link the busy route fills. | Segments for a relay in use are not counted. |

The simulator delivers one batch in ten in two parts. The leader takes the later part for slow tasks of 50 ms, and for a while runs only 64 or 96 tasks of that program at once.
That limited the predicted steps. It also explains the slow first attempts and the refused starts of the other test, which end without such splits.

The first changes were weaker, as an independent review by a model found: one test waited without a bound for the first attempts, and the other ran 30 transactions
first, which let the estimate decay. Both are undone. The second and third test now pass 40 seeds, and the other two 12. The third fails if `maxPredictedWakeUps` is 100.

**Still weaker than before:** the third test does not notice steps that become slower than the validation, and the fourth a needless change of the route to the relay itself.
Both held only at some seeds.
