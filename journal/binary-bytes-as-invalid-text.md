# Binary bytes counted as invalid text

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** A result with a reply that escaped U+FFFD, beside a SHA-256 in a `[]byte`, aborted after its payment. The previous release committed it.

**Cause.** The new check for text that `MarshalJSON` has replaced took every byte slice for text, also one that is encoded as base64.

**Fix.** A byte slice counts only within a type that encodes itself.

**Test.** A row of `TestInvalidTextBehindMarshalJSONIsRefused`, which failed before the fix.
