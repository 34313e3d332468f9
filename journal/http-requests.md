# Requests to ordinary HTTP APIs

## Problem

An endpoint was one URL that took a POST of JSON. A trial needed a 42-line adapter for a mock bank, which put an unreplicated service on the payment path.

## Where the method, the path and the headers go

| Option | Consequence |
|---|---|
| New fields in the operation | Digests, replay hashes, rows, exports, retry keys, migrations and audits each need them. One that is forgotten sends an unattested path. An earlier node would ignore them and post valid JSON to the wrong path. |
| **In the operation's body**, after a request line | Replicas already hash, store and compare those bytes. A plain POST is still its JSON, so existing digests and keys cannot change. Only the sender and the displays decode it. |

No JSON begins with a capital letter, so the two forms need no flag. The node validates a decoded request again before it sends it.

## Other choices

| Question | Options | Choice |
|---|---|---|
| `Response[T]` | The initial design made it a reply type, which every mock and check would have to unwrap. | A method, `FetchResponse`. The selected names are in the digest, so a migration cannot read a header that was never recorded. |
| A job's 202 | Give it to every caller of `FetchResponse`. One that only wants an `ETag` would settle at the price 0 again. | Only if it selects the header that announces the job, and its body is a pointer, which is then nil. |
| `GET` as read-only | Services do have GETs with effects, and the topology is the operator's statement. | It has effects unless the endpoint is `read_only`. |
| A segment with a slash | Escaping suffices by the RFC, but some servers decode `%2F` before they resolve `..`. | Escape it, and refuse a dot element between slashes, backslashes or semicolons. |
| Signatures | The body alone would let a signed price for one lane answer the path of another. | They cover the method and the path. A service cannot tell which headers the program chose, so those are unsigned. |
| Tokens | `oauth2.ReuseTokenSource` blocks during a renewal and keeps a revoked token. Its errors quote the reply. | The library requests tokens. A small cache renews them early and after a 401, at most once per second. |
| A proxy for `http` | A forwarding proxy answers an unreachable service with 502, which would hold a payment that never left. | Always `CONNECT`, whose failure is certainly unsent. |

With a client certificate, TLS 1.3 has further alerts that arrive after the client's handshake, such as `unknown_ca` and `certificate_expired`. They count as unsent too.

## Changed secret files

A changed file is that node's reload: it votes for the new [fingerprint](secret-fingerprints.md), and sends only once the group accepts it. Exempting
files from fingerprints would have been simpler, but one wrong copy would fail payments again. Keeping the old secret until the vote ends would need two sets per node.
A reading counts once two in a row agree, because files are written in parts. Nodes read at the same wall-clock second, so a leader seldom disagrees long enough to hand over.
Certificates are renewed per node at different times, so their fingerprint covers only the subject and the issuer.

## Repeated resolutions and undecodable replies

`tx resolve --send`, repeated after a change of leader, found its transaction finished and said `not_found`. The choice now has the resolution's ID, which `Apply`
or the client finds in the record. A commit did not list a request whose reply the program could not decode. Checking every reply in a worker would cost
each request a task, so the completion names those fetches instead.
