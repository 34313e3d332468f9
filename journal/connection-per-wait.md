# A change of leader opened one connection per wait

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** With 8,000 calls of `Wait` over TLS, a leader's crash took the client to 2,961-8,182 descriptors, and commits paused for 4 to 13 s on three busy cores.

**Cause.** While net/http has no established HTTP/2 connection to a host, it dials for each request.

**Fix.** The HTTP/2 transport has a limit of 16 connections per node. Each carries 4,096 streams, which exceeds a node's limits on requests.

**Test.** `TestConcurrentWaitsShareTheirFirstConnections`, which failed before the fix.

**Replacement of the test.** Its first version limited all dials to 30, and 15 of 960 runs on busy cores had 31 or 32. net/http dials again when a connection has no free stream, so the total depends on scheduling. The limit of 30 now applies to the dials before the first connection (16 in all 960 runs) and to the connections that carry requests (1 to 3). Later dials that carry no request are no longer counted.
