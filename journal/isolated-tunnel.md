# The client chose between tunnels at random

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** With two tunnels, one of them to a partitioned node, 6 and 7 reads in 100 s failed after their whole timeout.

**Cause.** Each refresh of the topology switched to the tunnel that had answered it, and a failed call through a tunnel started no refresh.

**Fix.** A failed call starts a refresh, and only such a refresh changes the tunnel.
The first fix still drew the failed tunnel half of the time, and retried before the change, so that 25 and 34 of 60 first reads failed. The refresh now asks the next
tunnel, and the retry waits 100 ms.

**Test.** `TestClientLeavesATunnelThatOnlyReturnsTheTopology`, which failed before the fix.
