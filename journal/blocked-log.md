# A blocked log stopped a group

**Found by** an independent check of operations, by a model.

**Symptom.** With a full pipe as the nodes' standard error, no leader served after a leader's crash.

**Cause.** The stages wrote their log lines themselves, and every change of role logs one.

**Fix.** `reprise node` queues up to 4 MiB of lines for a goroutine, drops further ones, and logs their count once the output works again. A line is
awaited for 5 ms if nothing precedes it, so that a working output has the last lines before a crash. The exit waits at most 2 s for the queue. The
Go runtime still writes a panic directly, so a process that panics with a blocked output does not exit.

**Cost.** A goroutine per burst of lines.

**Tests.** `TestNodeWithABlockedLogServesAndStops` hung before the fix. `TestBlockedLogDropsWholeLinesAndReportsThem`.
