# The retry of a read named the healthy group

**Found by** an independent check of the clients, by a model.

**How it showed.** Group 1 had no majority. `tx read` with a first key of group 0 reported `group 0 is unavailable: no answer: node 0/4: slot 0 leads the group`.

**Cause.** The leader of group 0 named group 1 after 5 s. The router then tried the followers, where the watchdog cancels a slow attempt because another
slot leads. That error replaced the answer.

**Fix.** If a read ends as `unavailable`, `Router.Read` returns the last such answer of a node, if there was one. Attempts and their timing are unchanged.
Exempting reads from the watchdog was not tried, because it would change how they leave a failed node.

**Regression.** An independent check, by a model, found that the kept answer hid a later outage of the coordinating group. The error now also has the network error of the last attempt.

**Test.** `TestUnansweredRetryOfAReadKeepsTheNamedGroup`, in virtual time, which failed before the fix.
