# One address is enough

**Problem.** Behind a default nginx, the Go client's waits needed HTTP/2, and bodies above 1 MiB were retried unchanged. In an earlier probe, 911 to 1,645
of 3,000 starts of 4 kB ended with `outcome_unknown`. Calls for particular nodes bypassed any proxy.

| Subject | Choice | Rejected, not built |
|---|---|---|
| Naming a node | A prefix of the path | A header: an earlier release ignores it, so the wrong node would answer. |
| Authorization | The relay passes the caller's token, on a connection without its certificate | Relaying under the node's certificate needs a second copy of every check, and loses the subject. |
| Large bodies | Parts in the transport, joined by one node | Splitting batches leaves executables, look-ups and each later method to rules of their own. |
| Waits | HTTP/1.1, 64 long polls, and shared look-ups for the rest | Detecting HTTP/2: nginx still needs one connection to a node per wait, and has 512. |
| Streams | `X-Accel-Buffering: no` | Padding the heartbeats |
| The proxy's certificate | After a failed handshake, a second one that verifies the address's host | A verification callback would replace the library's checks. |

All 3,000 starts and their waits now pass a real nginx. Lists and descriptions lost their separate path for tunnels.

**What failed.** The relay first streamed request bodies with `EnableFullDuplex`. If it answered without having read one, `net/http` panicked with
"invalid concurrent Body.Read call". It now reads the body first, within a pool's limit.

**Open.** The bridge has no relay, so the upgrade to format version 5 needs the nodes' addresses.
