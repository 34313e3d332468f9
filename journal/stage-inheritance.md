# What a stage, a follow-up and a moved transaction inherit

**Problem.** `openNextStage` copied fields one by one, and independent tests, by a model, found six that it or `startFollowUp` omitted. Two more were lost in a move.

**Decision.** `home/inheritance.go` has the two functions that inherit. `TestEveryFieldHasRulesForStagesFollowUpsAndMoves` fails for a field of `Transaction` without
a rule and an export field, and `TestSuccessorsInheritTheListedFields` compares the rules with those functions. Copying everything and clearing the rest was rejected: a forgotten field would then
carry a request or a permission to abort into the next stage.

`TestStagesActAsOneTransactionInRandomSchedules` runs SDK programs with stages, follow-ups and recipients under aborts, migrations, moves, imports, reloads and small budgets.
The options in the files below were compared by reading the code. None was timed.

| Bug | File |
|---|---|
| Wrong or missing compensation | [follow-up-of-committed-stage](follow-up-of-committed-stage.md), [follow-up-loses-its-parent](follow-up-loses-its-parent.md) |
| Messages | [stage-repeats-message](stage-repeats-message.md), [stage-drops-retained-message](stage-drops-retained-message.md), [topic-positions-exceed-limit](topic-positions-exceed-limit.md) |
| Operators | [migration-skips-stage](migration-skips-stage.md), [cancel-of-stage-loop](cancel-of-stage-loop.md), [abort-hides-stages](abort-hides-stages.md) |
| Moves | [move-drops-fallbacks-and-deadline](move-drops-fallbacks-and-deadline.md) |

The load of the independent test `programs` expects a follow-up to inherit the amounts of its `StartOnAbort`. Its copy was adapted to the manual: one from an earlier stage has at most what each commit has kept.
