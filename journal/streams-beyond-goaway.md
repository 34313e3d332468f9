# A server that processes a stream beyond its GOAWAY

RFC 9113, section 8.7, lets a client repeat any request whose stream is above the last stream ID of a GOAWAY. Node.js 20 passed such streams to its handler after
`session.goaway()`, so a request that is not idempotent ran twice ([multiplexed fetches](multiplexed-fetches.md)).

**A client cannot tell.** Take a correct server that disowns a payment's stream, and one that disowns it and processes it later without a reply. Until the client must decide,
both have sent the same bytes. So a client either repeats the request for both or holds it for both. A stream whose reply has begun is already kept.

**Why the request is repeated.** Correct servers send GOAWAY routinely: nginx after 1,000 requests of a connection by default, and every server at a graceful restart. Holding would give each
payment that crosses one to an operator. The same holds for a service that answers 429 and then pays. Both break their protocol, as a service does that ignores its idempotency keys.

**Not tried:** HTTP/1.1 for all requests that are not idempotent. It has no such frame, but needs a connection for each request, because the close of an idle one is ambiguous too.

**Review.** An independent review accepted that the two servers cannot be told apart, but not that no fix exists: holding and HTTP/1.1 are both safe, and neither was measured. The bug stays open.
