# Assumptions of the network code

The code was read against the source of Go 1.26, Connect 1.21.1 and fasthttp 1.80.0, and against docs/security.md. For TLS,
tokens and Ed25519, the verdicts rest on the calling code, on tests and on fuzzing. Each mismatch has a test that failed before its fix.

## Mismatches

| Assumption | What happened | Fix |
|---|---|---|
| A token that is valid at the headers is valid at the call. | The body may follow 5 minutes later. A start took effect after `token revoke` had returned. | The token is checked again at the end of the body. |
| A `reprisev1.Error` in a call's error comes from the node. | While a body is read, net/http returns `context.Cause`. A token that expired on the forwarding node turned an applied change into a refusal. | A cancelled call is `outcome_unknown`. |
| The last refusal describes a change of a deployment. | After an unanswered attempt, `unauthenticated` or `failed_precondition` claimed that it had no effect. | It is `outcome_unknown`. `not_found` stays, because it leaves no effect. |
| An empty socket means that no unsolicited reply waits. | crypto/tls reads ahead. A surplus reply became the answer to the next fetch. | The session is polled with an expired deadline. |
| An oversized reply is final. | A 503 with a page above 64 KiB failed the fetch of an idempotent endpoint. | An error keeps its status and loses only its body. |
| fasthttp reports the status that it read. | It reports 000 as 200. | The reply is a protocol error. Peeking at the first line failed: the fuzzer put a 1xx reply before it. |
| fasthttp decodes chunks. | Only for exactly `HTTP/1.1`. Under another version, chunk headers became the body. The fuzzer found it. | Versions other than 1.0 and 1.1 are a protocol error. |
| A header is sent as configured. | net/http trims it, so an inline secret with outer white space, or after a tab, was not masked in replies. | The mask uses the trimmed value. |
| A scope survives printing and signing. | A trailing space was lost in print, and JSON replaced invalid UTF-8. | `token create` refuses both, and control characters. |
| Every request has a JSON decoding. | `sint64` had none. | Added, with a test over all request types. |

## Assumptions that hold

| Subject | Assumption and reason |
|---|---|
| Connect | It reuses request buffers, and both codecs copy. No API message is decoded with `UnmarshalVTUnsafe`. |
| Connect | It reads a body to its end before the handler, passes a body's `*connect.Error` on, and allocates an envelope only as it arrives. |
| Connect | Only an error that the node encoded is a wire error. A bare HTTP status or an undecodable response is `outcome_unknown`. |
| net/http client | HTTP/1.1 repeats a POST only if it wrote nothing, or with an `Idempotency-Key` header, which API calls lack. So a dial error is a refusal. HTTP/2 repeats in more cases, but carries only `Wait`, `Read` and `Lookup`. |
| net/http server | `ReadTimeout` does not end a long poll. An unclean path is redirected, not served under another route's access. |
| Fetch | The client has no code that resends or redirects. Only an idempotent endpoint is pipelined. Bodies are copied out of the parser. A truncated length or chunk is an error. |
| TLS | No configuration skips verification: the callbacks add the cluster ID and the node to the standard checks. Only the configuration for nodes asks for a certificate, and it resumes no session. |
| Tokens | Only EdDSA is accepted. The audience is checked before caching, and expiry and revocation at every use. |
| Ed25519 | Single and batch verification agree, and the audit uses the same `Verifier`. Nothing verifies a reply with crypto/ed25519. |
| Scopes | An unlisted route needs `administer`. The separator of key parts is not valid UTF-8, so no name or key can reach into another's prefix. |
| Secrets | Outside the fetch client, a node reports only the names of endpoints. Health pages use fixed texts. |

## Limits that remain

- Over HTTP/2 the write deadline is a timer, so a stream that has written and then is silent for a minute is reset. Outcome streams write each second.
- A reply without a length ends with its connection, so its truncation shows only in a signature.
- A surplus reply that arrives after the next request was written is taken for its answer. Only a signature shows that.
- A peer's certificate is checked at the handshake, not while the connection lasts.
- `checkStatusLine` reads a private field of fasthttp. Every fetch test fails if an upgrade renames it.

## Fuzzing

Each of 22 targets ran for at least 60 s on two to eight cores: the JSON and protobuf codecs, payloads, peer hellos and frames, pipelined
replies (against net/http, and split into single bytes), worker results, tasks and records, scopes, tokens, batch against single
verification, topology files, the hosts of a machines file, trace lines, audit files and list cursors. Only `FuzzReadReplies` found
failures beyond its seeds. The topology targets write files, so they reached only 37,000 and 81,000 inputs; the others reached 0.27 to 3.5 million.

```sh
go test ./internal/node/fetch -run '^$' -fuzz FuzzReadReplies -fuzztime 60s
```
