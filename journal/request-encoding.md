# Fetch sent another amount than the program passed

Found by an independent check of fetches, by a model. A later tester, also a model, found the invalid text and the mock.

**Symptom.** A service received 1234 for 12.34, and `{}` for a `big.Int`. All replicas attested the request. A string with invalid
UTF-8 arrived with U+FFFD. A mock of `reprisetest` encoded its reply with the first mistake.

**Cause.** `Codec.EncodeJSON` passed the request by value, so `encoding/json` skipped methods with pointer receivers. `Marshal` had the
correction, and a comment about it. The differential tests covered only `Marshal`.

**Fix.** Encode through a pointer, and refuse invalid text in a new request.

That alone changes the digest of such a request, so its transaction could not migrate to a rebuild. For an affected type the SDK therefore
also computes the old body. It accepts a recorded choice with that body's digest. For a pending fetch and for an audit, the task lists
the logged digests, and the worker reports the old body, which was sent and signed. Putting both bodies into each step was rejected: the old
one contains the fields that a `MarshalJSON` hides, and would reach the log.

Below format version 4, a transaction with such a pending fetch does not migrate, because a replica of the previous release would not attest it.

**Cost.** An affected request is encoded twice per execution. Not measured.

**Tests.** `TestFetchCallsMarshalJSONWithPointerReceiver`, `TestFetchThatWasRecordedWithLegacyBodyReplays`, `TestNewRequestWithInvalidTextAborts`,
`TestMockCallsMarshalJSONWithPointerReceiver`, and `TestRequestsKeepTheirKeysAndBodiesAcrossARebuildAndARestore` with the previous release's SDK.
`TestCodecsAgreeWithEncodingJSONAtSizeBoundaries` compares the hand-written encoders and decoders with `encoding/json`, and found nothing further.
