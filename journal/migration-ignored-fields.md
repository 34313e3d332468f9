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

**Protocol 1.** A worker of protocol 1 reports only its requests. Take one source that reads `price` into `Price`, and one that reads it into
`Rebate`, and let both use the field only after the present wait. Every replay of the record gives the same step on both, with any values. The target
with swapped tags is the unchanged rebuild of the second, which must migrate, so no replay can refuse it for the first. Answering later operations
would not help, because a target may change everything after the wait.

**Tests:** `TestFieldsOfRepliesAreCompared`, `TestMarshalJSONHidesNoFieldOfALargeValue`.

## Swapped tags under protocol 1

**Found by** a model's review of the manual. A target that swapped two tags read a price of 5 instead of 450, and its migration was accepted.

**Fix.** What no replay shows is in the executable: even a stripped one has the field names and tags of its structs, for package reflect. The leader reads them from both
files. It refuses a transaction if a struct that could decode one of its recorded objects gives a Go field another member. Refusing every transaction with two fields
was rejected, because an unchanged rebuild must migrate.

A first rule paired an unchanged struct with any new one that differed in two tags. Review showed that a struct of the SDK with an `ID` and a `Name` could then refuse a
rebuild, so such a pair must now swap tags. A test program of the first release has 1,934 struct types. Against its present build, even the first rule paired none of the SDK's.

**Cost.** Each chunk of such a migration reads and hashes both files in the background. The comparison took 15 ms for two of about 12 MB, and 53 ms with a
position-independent source. An ELF file without readable descriptors, such as a compressed one, no longer migrates from or to protocol 1.

**What remains.** The descriptors do not say which type decodes a value, or what its `UnmarshalJSON` does. A target that changes that method, or switches between two types that
both executables have, is accepted (`TestKnownIssueSwitchToExistingTypeMigratesFromProtocol1`): its descriptors and replays equal those of a rebuild. A script has no descriptors, and is only probed.
Two types that exchange all their tags while both gain fields are accepted too, because their descriptors equal those of two types that only gain fields. The same test shows it.

**Tests:** `TestChangedTagsDoNotMigrateFromProtocol1`, `TestStructTypesAreReadFromAnExecutable`, and the build with swapped tags in
`TestSuspendedTransactionsOfThePreviousReleaseSurviveAnUpgrade`.

**A needless refusal.** An independent tester, a model, added a field to two structs whose `ID` has different tags. The migration was refused, because each old struct was
paired with both new ones. A pair is now skipped if its source has a new version with only added fields, and its target is such a version of another struct that had those tags.
Two types that exchange all their tags while gaining fields look the same, like the switch above. The test is `TestAddedFieldsMigrateFromProtocol1`.
