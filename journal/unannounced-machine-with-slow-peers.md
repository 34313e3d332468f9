# An unannounced machine ran a replica if its peers were slow

Found by a developer, a model, who repeated the tests on overloaded cores.

**Symptom.** `TestReplacementWhileAnotherNodeIsDown` reached its timeout in 1 of 18 runs. A new machine had been started with an edited topology file before `cluster replace`, and never logged "not running a replica". The first guess, a hang of the replacement, was wrong.

**Cause.** A starting node asks its peers for its address, and takes 300 ms of silence as consent. That includes the TLS handshake, so a loaded or distant peer can miss it.

**Fix.** A node without a replica waits for 10 s. It cannot join without its peers anyway. It starts sooner after [enough confirmations](unannounced-machines-confirm-each-other.md), or once all four connections are refused. A node with a replica keeps 300 ms, so that recovery after a power loss is not delayed. The check remains [a guard against a mistake](machine-replacement.md#design), and no proof.

**Failed attempt.** The first version made one call per peer, and its test paused them for 1 s. An independent check, by a model, found that the timeout of the TLS handshake ended the wait after 3 s. A call that fails slowly is now repeated.

**Cost.** An empty node starts up to 10 s later if fewer than three peers confirm its address and one is silent.

**Test.** `TestUnannouncedMachineWaitsForSlowPeers` pauses the peers for 4 s. It fails without the fix.
