# Certificates, tokens and scopes

## Problem

`From(carrier)` matched a name that any client could write, and whoever reached a node could deploy code.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What a certificate names | Cluster, group and slot as a URI, and one fixed host name that Reprise's own clients verify | Addresses alone: a replaced machine would need the CA's key during an outage. They are listed too, for curl and browsers. |
| Key type | P-256 | Ed25519, which browsers do not accept in certificates |
| Token | JWT with Ed25519 (`golang-jwt`), verified once and cached by its text | HMAC: every node could then issue tokens. Client certificates: awkward in browsers, and without scopes. |
| Forwarding | The receiving node checks each item, then calls the leader with its own certificate | Passing the token on: batches are split by group anyway, and the registry needs a node identity on that port in any case. |
| Asking for a client certificate | Only when the TLS server name is the nodes' own | On every connection, which can make browsers prompt |
| Limits of a scope | Exact values and prefixes on the fields of the request | An owner stored with each transaction: it changes the replicated format, and a denial would reveal that an ID exists. |
| Unknown routes | Administrators only, decided by the matched route before the body is read | A Connect interceptor, which covers no plain HTTP route and runs after decoding |

## Measured

On 16 cores that other work was using too. A signature check with decoding takes 87 µs, a cached token 43 ns, and a scope check 62 ns per write without
allocation (`go test ./internal/auth/token -bench .`).

`freight bench --groups 2 --suspended 5000 --duration 6s --rate 4000`, alternating:

| | CPU per contract, µs | p99, ms |
|---|---|---|
| Without credentials | 1073, 1111, 1165 | 53, 57, 56 |
| `--secure` | 1140, 1278, 1013 | 55, 48, 79 |

The difference is within the noise of these runs. In a 5 s profile of a leader, authentication had 0.7% of the samples, and TLS reads and writes 6.8%, nearly all of it in
the socket calls beneath them. With TLS the loop cannot write to peers directly (peer-transport.md), so a goroutine does; a buffer beneath the TLS session could restore
that, but would move encryption onto the loop, which is the bottleneck. It was not built.

## What the audit of secrets found

Failure details and logs were already free of URLs and headers. Replies were not: an error page that quotes the request went into the record, and from there to
five disks and every auditor. Error bodies are now masked. A 2xx reply is signed and is the program's input, so it is refused instead, and only for values that are
long and certainly confidential: refusing it for any header value would fail a service that repeats a tenant's name.

The `/debug/` routes were served in front of the guard against web pages, so a rebound host name reached them. They are ordinary administrators' routes now.
