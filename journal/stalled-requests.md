# Idle requests made a node refuse all writes and reads

**Found by** independent checks of the clients and of overload, by models.

**Symptom.** Sixteen requests that announced 8 MiB and then stalled filled the pool of writes and reads for up to five minutes. With a
page of the console as the target, that took 999 bytes and no token.

**Cause.** The limiter reserved the announced length, which costs the caller nothing. Routes without a token used the pools of those with
one: the console that of writes, and the health endpoints that of the clients' status probes.

**Fix.**

- A body is charged as it arrives. After a refusal in mid-upload the rest is discarded, once the handler has dropped its buffer, so the caller
  still gets `overloaded` instead of a reset.
- The console and the health endpoints have pools of their own.
- A full pool evicts requests that have waited a second for their caller to send or receive 64 KiB.

**Options that were not enough.** Charging on arrival alone lets a caller send all but the last byte, or hold all 8,192 slots with empty
bodies, or leave responses unread. A minimum rate for every request would end uploads on slow links although the node has room. Eviction
applies that rate only when another request needs the space.

**Cost.** Two short critical sections per read of a body and per 64 KiB of a response. Not measured separately.

**Tests.** Those in `internal/node/server/stalled_requests_test.go`, on HTTP/1.1 and HTTP/2. Six of the seven failed before the fix; the
seventh keeps the refusal visible to the caller.
