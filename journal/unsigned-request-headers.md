# A signature does not cover a program's headers

**Found by** the model that built [HTTP requests](http-requests.md). A service signs the key, the method, the path and both bodies, so its signature is the same for every value of a header.

**In an audit**, `reprise verify` reported a price for `X-Currency: JPY` as the signed reply to `X-Currency: EUR`. It now requires the trusted hash for such a reply, as for every other unsigned part.
Test: `TestSignatureProvesNoReplyToARequestWithHeaders`.

**In transit**, no change of a node can help. Let someone on an `http` path change the header. The service signs the same key, target and request body as without that, and the node cannot know the right reply.
So it gets bytes that a correct exchange could have produced. A hash of the headers in the key or the path is signed, but the service does not compare it with the headers that it has got.
Only a new signed message helps. Accepting both versions would be safe for the services that adopt it, and is a new feature; requiring it would hold every such request to an existing service. `https` excludes the change.
A second reading, by a model, found no gap in this argument. Refusing such requests on `http` would stop programs that follow the manual, and would not bind a proxy that ends TLS.
`TestKnownIssueSignatureOmitsTheHeadersOfARequest` shows the change on real processes.
