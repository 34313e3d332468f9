# A delayed attempt of a deployment undid a rollback

**Found by** an independent test, by a model.

**How it showed.** The network delayed one connection of `reprise deploy` for over a minute. The command succeeded with a retry, and so did a later rollback. The first attempt then arrived, and activated the release again.

**Cause.** Activations, pauses, resumptions and removals were called idempotent, which holds only until the next command.

**Fix.** Each attempt reads the deployment's revision in its group, and the leader refuses it if that has changed. The successful retry has raised it, so no check in `Apply` is needed.
An attempt that meets a concurrent change reads the revision again.

**Cost.** One more read per group and command. A command that has ended with `outcome_unknown` can still take effect later, and so can a call without a revision that is delayed before it reaches a node.

**Test.** `TestDelayedAttemptUndoesNoLaterChangeOfADeployment`.
