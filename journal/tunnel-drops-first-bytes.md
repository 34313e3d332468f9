# A tunnel dropped the first bytes of a service

**Found by** an independent test, by a model, as a lead from reading the code.

**Cause.** The proxy's answer to `CONNECT` was read through a buffer, on the assumption that no server writes first. An HTTP/2 server without TLS may send its `SETTINGS` at once.
They were lost if they arrived with the proxy's headers.

**Fix.** Those headers are read one byte at a time, which costs about 40 system calls per tunnel.

**Test.** `TestTunnelKeepsBytesThatFollowTheProxysHeaders`.
