# 256 slow steps stopped every transaction of their program

**Found by** an independent check of the fix for [looping programs](looping-program-blocks-others.md), by a model. That fix
had caused it.

**How it showed.** A publication woke 500 looping transactions, or 2,000 with a step of 100 ms. 100 ordinary contracts of
the same program then got their proofs in time and aborted with `deadline`. Starts were refused, and a cancellation overtook an
acknowledged proof.

**Cause.** A program with 256 slow tasks got no further task. The tests checked only that other programs continued.

**Fix.**

- Every step gets an attempt in a shared worker. Only one that is slow there, while 256 others are, is withdrawn and waits
  as a number. Such steps return in batches of their own, at most 256 at a time.
- Steps that no machine can execute count against neither limit.
- Slow later steps refuse the program's starts only at `max_backlog`.
- The pool frees withdrawn tasks every 100 ms. They used to hold one of its 4,096 batches until their turn.

**Rejected.** Without any limit, slow steps that resume one by one would use up those batches, which stops all programs.

**Limit.** As before both fixes, a fast step that follows two slow ones of its program in one batch is isolated with them; see
[a failed attempt](fast-steps-behind-suspects.md).

**Cost.** Each returning batch ends up to two shared workers; not measured.

**Tests.** `TestSlowStepsBlockNoFastStepOfTheirProgram`, `TestSlowStepsAreBoundedAndRefuseStartsAtTheBacklogLimit`,
`TestWithdrawnTaskEndsWhileIsolatedWorkersAreBusy`. Each fails without the fix.
