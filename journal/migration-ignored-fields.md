# A migration dropped a recorded price

**Found by** an independent test of programs and releases, by a model. A release renamed a reply's field, its migration was
accepted, and the contract paid 90,000 instead of 135,000. A second find was the reverse: adding a `time.Time` refused every migration.

| Trigger | Cause | Fix |
|---|---|---|
| `omitzero` on the enclosing struct | Only the outermost field that the re-encoded value lacked was probed. | Its descendants are probed too. |
| A reply with invalid UTF-8 or a duplicate key | "Cannot be analyzed" was taken as "reads nothing". | The target must then keep each Go field that had a value. A target of protocol 1 is refused. |
| `MarshalJSON` writes a field that is not read | The field was not probed. | A type that is not plain has all fields probed, up to 256 paths. |
| `UnmarshalJSON` suppresses errors, or parses and discards | The probe looked only at the error. | It compares the decoded values, after invalidating, removing and changing the field. |
| An added `time.Time` | One payload had a JSON part, whose numbers were compared with CBOR integers by their bytes. | They are compared as JSON text. |

The tester suggested a lenient parser for replies. Comparing Go fields needs no second parser, and also works with the reports of
workers that are already deployed.

**Cost:** more decodings per migrated value, not measured.

Above 256 paths, `MarshalJSON` could still hide a field, and probing them all takes quadratic time. The worker now reports that case, and the
target must then keep every Go field with its value. Such a type cannot rename a Go field in a migration. Reporting the value as not analyzable was
simpler, but would refuse an unchanged rebuild from protocol 1.

**What remains.** A worker of protocol 1 reports only its requests. Take one source that reads `price` into `Price`, and one that reads it into
`Rebate`, and let both use the field only after the present wait. Every replay of the record gives the same step on both, with any values. The target
with swapped tags is the unchanged rebuild of the second, which must migrate, so no replay can refuse it for the first. Answering later operations
would not help, because a target may change everything after the wait. See `TestKnownIssueSwappedTagsMigrateFromProtocol1`.

**Tests:** `TestFieldsOfRepliesAreCompared`, `TestMarshalJSONHidesNoFieldOfALargeValue`.
