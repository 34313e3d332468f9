# A cancellation overtook a message whose step was slow

Found by an independent check of the core, by a model. **It is open: the fix below was undone.**

**Symptom.** A contract with an acknowledged proof was cancelled in 10 of 10 runs if its next step computed for 400 ms,
or if the same publication woke 12 other transactions of its program with 70 ms each.

**Cause.** [The gate](cancellation-behind-backlog.md) took a step older than 250 ms for an endless loop while any task of its program was slow, and admitted the cancellation at once.

**Attempt.** Such a step is queued work like any other. All attempts share `maxSlowStepWait`, 3 s, which exceeds the CPU limit of a step
and is below the 5 s for which a node repeats a cancellation. `Apply` is unchanged.

**Rejected, from the code.**

- Waiting until `cpu_limit` ends the step has no useful bound: the step can be queued behind thousands of loops, or kill its worker on every machine.
- Counting only the transaction's own task fails likewise: a loop that is queued behind others has not begun, and looks like a fast step.

**Cost.** The cancellation of a looping transaction takes up to 3 s more, and again after a leader change. The transaction can abort with `cpu_limit` first, which gives `duplicate`.

**Remainder.** A step that is delayed beyond the bound was still overtaken.
On real processes, the case with the transaction's own slow step now has 0 of 10. The case with 12 other transactions is only partly fixed:
their 0.84 s of CPU time delayed the fast step by about 3 s on busy cores, and 9 of 10 and 6 of 10 cancellations won in two runs. A larger bound was not tried.

**Why it was undone.** The wait [let a cancelled waiter get its lock and pay](slow-step-lets-cancelled-waiter-get-its-lock.md). A payment by a cancelled transaction is worse than a cancellation that wins and moves no money.

**Tests.** `TestKnownIssueCancellationOvertakesSlowStep` shows the bug. `TestCancellationWaitsForEndlessStepForBoundedTime` checks that a loop stays cancellable.
