# A watch printed no cursor while a group was unavailable

**Found by** an independent check of the clients, by a model.

**How it showed.** `tx watch` began while group 1 had no majority. It printed 11 outcomes of group 0, and at SIGTERM neither a cursor nor a warning.

**Cause.** It printed the cursor only if it knew the position of every group.

**Fix.** A group that has not answered gets the position 0, with a warning. A notation for "from the latest" would omit what that group commits between the two watches.

**Cost.** The continuation prints that group's whole history, including outcomes from before the first watch. It repeats none that the first watch printed.

**Test.** `TestInterruptedWatchPrintsACursorWhileAGroupIsUnavailable`, which failed before the fix.
