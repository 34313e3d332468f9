# Deduplication compares a 32-bit float by its shortest digits

**Found by** an independent check of the clients, by a model.

**How it showed.** A start had 1234567.125 as a 32-bit CBOR float. Its ID with that value as JSON or in 64 bits got `conflict`, and with 1234567.1 `duplicate`.

**Cause.** `Canonicalize` does not call `widenFloats`, as the decoder for programs does.

Two fixes were rejected from reading the code, and not implemented:

- Widening in `Canonicalize` changes the digests of messages and expired starts, which the history stores. The retry of an earlier write with the same bytes would get `conflict`.
- Widening only in `payload.Equal` leaves messages as they are, and makes the answer to a start change when its original expires.

**Fix.** From format version 5, digests widen the floats and have another seed. A repeated write that differs is also compared under the earlier rule, which keeps the old answers for old originals.
Without the seed, that second comparison would match a new original of 1234567.1.

**Test.** `TestFloat32IsComparedByItsExactValue`.
