# Text that a program ignores made a reply unusable

- **Found by** an independent test and a review, by a model.
- **How it showed.** An unpaired surrogate in an ignored member made a reply undecodable. Over HTTP/2, a 204 with a `Content-Length` counted as lost, and a
  topology's `Keep-Alive` header got a 400.
- **Cause.** The node judged the text without knowing the reply type. The HTTP/2 client applied the rules of HTTP/1.1.
- **Fix.** The node records such a body behind `InexactReplyPrefix`, with each invalid or ambiguous character left invalid. The SDK refuses it only in a member that the
  reply type uses. Passing the body on unmarked would have let deployed executables replace characters silently; with the prefix they still refuse it.
- **Tests.** `TestValuesArriveExactlyOrAreRefused`. Two older tests had their invalid UTF-8 in an ignored member; their program now declares it, so they expect what they did.
- **Oversized headers.** `TestStatusDecidesAboutReplyWithOversizedHeaders` has both statuses of the test that had been deleted, and a third, on every transport of HTTP/1.1.
- **Cost.** A program gains only once it is rebuilt.
