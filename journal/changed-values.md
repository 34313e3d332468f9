# Values changed instead of being refused

The first three were found by an independent check of clients, and the others by a later tester. Both were models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A 32-bit CBOR float of 4294967296 committed as 4294967300. | It was printed with the shortest digits for 32 bits, and parsed with 64. | A client's CBOR is printed with the exact value. `Canonicalize` keeps its text, because the history has its hashes. | `TestClientFloat32DecodesToItsExactValue` |
| `{"07":100,"7":200}` gave an integer map the value 100. | A payload does not keep the order of members. | Two names for one key are refused. | `TestTwoNamesForOneMapKeyAreRefused` |
| Invalid UTF-8 behind `MarshalJSON` committed as U+FFFD. | Only the method's output was checked. | The value is refused if that output has the escape `\ufffd` and the value contains invalid UTF-8. | `TestInvalidTextBehindMarshalJSONIsRefused` |
| Encoding `struct{ *big.Int }` panicked. | A trial decoding called a method of the nil pointer. | That panic means "does not decode". | `TestEmbeddedPointerWithMarshalJSONEncodes` |
| A `null` reply for a pointer type aborted with `panic`. | `Validate` was called on nil. | That panic is an error of validation. | `TestNullReplyThatValidateCannotCheckIsUndecodable` |
| `reprisetest` formatted another date than a cluster. | Only `Serve` set the local zone. | The package sets UTC. | `TestLocalZoneIsUTC` |

Widening floats in the server would also have corrected old executables. It was rejected because it changes a message's digest, so a retry across
the upgrade would be a conflict.

**Cost.** The keys of a map that are not plain strings are decoded twice; not measured. A transaction that has read one of the first two values does not migrate to a rebuild.
