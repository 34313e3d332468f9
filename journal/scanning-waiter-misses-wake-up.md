# A scanning waiter missed its message

**Found by** the simulator (seed 587), after a change of the consensus layer had shifted its random stream.

**Symptom.** Receivers kept waiting although a message for 70 consumers had 61 left.

**Cause.** A wake-up passes over a waiter whose search is unfinished. If the search then found that very message while its wake-up
was still running, the waiter was deferred and stopped searching. A deferral affects only the following messages, so nothing
offered this one again.

**Fix.** The waiter moves the wake-up back to its own position. That visits the waiters behind it once more.

**Test.** `TestScanningWaiterReceivesAMessageWhoseWakeUpHasPassedIt`.

**Wrong guesses.** The release of a message during its wake-up, and the skipped ranges that searches share. A trace ruled out both.
