# Failover between tunnels

**Found by** an independent check of recent fixes, by a model.

**Symptom.** A client with two tunnels stopped working when the node behind the first was killed.

**Cause.** The client chose its gateway once, when it connected.

**Fix.** While a client uses a gateway, the given address that answered the latest topology refresh becomes the gateway.

**Cost.** Such a client sends at least three of four refreshes to the given addresses, so it notices later that the topology's addresses have become reachable.

**Test.** `TestClientFailsOverToSecondTunnel` timed out after 30 s before. A tunnel that has its node's own address is still not detected
(`TestKnownIssueTunnelWithAddressOfFollowerIsNotDetected`).
