# A released request outlasted a wait that was not overdue

Left open by [an earlier fix](waits-during-a-restore.md), after an independent check of restores by a model.

**Symptom.** A wait of 5 s timed out after step 9 of a restore, while its sender still waited for a released request.

**Cause.** `resume` used the count of delayed transactions only if something was overdue.

**Fix.** It refuses to start the timers while that count is not zero. A request that is still held counts too, because it delays its sender even longer. The count
falls to zero after the release, since later requests are not part of it. `restore status` shows it.

**Tests.** `TestResumeStartsNoTimersWhileARequestIsDelayed` failed without the fix. The earlier test of the known issue started the timers in the engine, and so bypassed
the command. `TestWaitThatIsNotOverdueGetsTheMessageOfADelayedSender` has its scenario, and checks the count on which the command relies.

**Cost.** Starting the timers with a held request, or while a released one gets no reply, needs `--uncertain-keys=hold` in that command.
