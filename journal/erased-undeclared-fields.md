# Map.Set erased undeclared fields

Found by three independent checks, by models. A later tester, also a model, found the needless errors and the quadratic time.

**Symptom.** `Set` committed without stored fields below `omitzero`, in an element that moved to another slice, and in a value that did not decode.
It also refused some updates that changed no element with such fields, and exceeded the CPU limit on a Go map of 500 entries with a former field name.

**Cause.** The merge knew no types. It could not tell an omitted struct from a removed pointer, or an omitted field from an undeclared one, and
it saw one slice at a time. It compared elements by their bytes, which differ between payloads with and without a JSON part.

**Fix.** The merge follows the Go type, and parses all three values from JSON text. A first pass collects the removed objects, and a second
matches them with the added ones anywhere in the value. Where the owner of a field is uncertain, and for a stored object that does not
decode, `Set` returns `ErrUndecodableValue`.

**Failed attempts.** Collecting only the removed objects with undeclared fields made every other moved element look new, which the random test
showed as an error. Bisecting the paths of former names still took 160,800 decodings for 200 entries, because every path failed. The
entries of a Go map now share one path.

The first version also refused an entry that had become equal to a deleted one. An independent check, by a model, showed that decrementing the
quantities 1 and 2 then aborts.

**What remains.** `Set` gets only the new value. Exchanging two structs with the quantities 1 and 2 gives the same value as moving one unit between
them, so no merge is right for both, and a refusal aborts the second, ordinary update. Objects that differ only in numbers and booleans therefore keep the
fields of their keys; see `TestKnownIssueExchangedNumbersKeepTheFieldsOfTheirKeys`. Where strings change, an exchange, a rotation, or a move that
clears its source is refused (`TestExchangedObjectsDoNotGetEachOthersFields`). That also refuses two otherwise equal objects that exchange a state
such as `"active"`, which the previous release accepted. Refusing every object that takes another's former value would also refuse states that advance together.

**An undone attempt.** An independent check, by a model, gave a carrier another's IBAN in three ways: an exchange beside an equal object, a copy, and a
move whose source is refilled. `Set` then refused every object that took the nonzero declared part of another. A further check showed that this aborted 5 of 5
ordinary updates that the previous release commits correctly, such as a second leg that becomes `delivered`: for states, booleans and small numbers,
equality is the normal case. That rule is removed. The search for an exchange now follows all objects with an equal declared part, which refuses the first
of the three. The other two equal updates in place; see `TestKnownIssueCopiedObjectGetsTheFieldsOfItsKey`.

**Cost.** More work for a `Set` whose stored value has undeclared fields; not measured. A program that replaces an undecodable object must call `Delete` first.

**Tests.** `TestUnknownFieldsAreKeptOrTheUpdateIsRefused`, `TestFormerNamesInMapEntriesTakeLinearTime`, and
`TestRandomMovesAgreeWithTheCompleteType`, whose model makes the same update with a type that declares every field.

## An entry that becomes equal to a deleted one

`Set` cannot tell that coincidence from a move over another entry. It was refused at first, and then accepted because a check met the coincidence. A second
independent check, by a model, then committed a carrier with another's IBAN. It is refused again: an abort is the smaller harm.

## Nested objects and names of the first release

Two further independent checks, by models, found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A payee that was taken out of a deleted order lost its IBAN. | Pointers and map entries inside a removed struct were not recorded. | They are matched with equal added objects. Treating them like elements would also refuse an unrelated new one. A nested struct that is copied by value is still not followed. | `TestObjectFromARemovedParentKeepsItsFieldsOrIsRefused` |
| After a rebuild, an element of protocol 1 with a `cbor` tag could not be changed. | Its stored name counted as undeclared. | The merge first gives such members their JSON names. | `TestCBORNamesOfProtocol1AreDeclaredFields` |

## Reassigned pointers

**Cause.** The merge sees only encodings, although the Go value shows more: `v.Primary = v.Backup` moves a pointer, and an update in place does not.

**Fix.** `Get` records the path of each pointer to a struct in its result. `Set` returns `ErrUndecodableValue` if such a pointer has another path or key, and would get
an undeclared field that it did not have. That covers a copy, a changed copy, a refilled source and an exchange of numbers. It compares no declared values, so it
refuses no update in place. Types with their own JSON
methods and embedded pointers are not followed.

**Cost.** One walk of the value in each `Get` of a type with such pointers; not measured.

**Test.** `TestReassignedPointerDoesNotGetTheFieldsOfAnotherObject`, whose six assignments were accepted before.

## Why structs that are assigned by value cannot be fixed

Let the stored value be `{"k":{"N":"a","x":1},"l":{"N":"b","x":2}}`, and the type `map[string]struct{ N string }`.

| Assignment, after which `k` must have `x` = 2 or `Set` must fail | Update in place, after which `k` must have `x` = 1 | Argument of `Set` in both |
|---|---|---|
| `v["k"] = v["l"]` | `N` of `k` gets the `N` of `l` | `k: b, l: b` |
| The same, and `N` of `k` becomes `"c"` | `N` of `k` becomes `"c"` | `k: c, l: b` |
| The same, and `l` becomes a new struct with `"c"` | `N` of `k` gets the `N` of `l`, and that becomes `"c"` | `k: b, l: c` |
| With the numbers 7 and 8 for `N`, `k` and `l` are exchanged | One unit moves from `l` to `k` | `k: 8, l: 7` |

In each row the two programs have the same type, make the same SDK calls and pass the same value. Go runs no code of the SDK for an assignment, and a struct has no
identity apart from its fields. `Set` therefore has one result for both, and each result is wrong for one. The second row shows that only refusing every change of such a
struct would be safe for assignments, which ends all updates by an older program.

The addresses of the strings do not help: they are also equal in every row, and the decoder's string cache could make them differ between replicas.

## A source without undeclared fields

An independent check, by a model, promoted a backup carrier without an IBAN over a primary one with an IBAN, and removed the backup. The new primary committed with
the old one's IBAN. The merge looked for moves only if a removed object had undeclared fields. It now also refuses an object that becomes equal to a removed one and would keep
its own. The cost is a second pass for each removal from a value with such fields. The cases "without fields over" of `TestUnknownFieldsAreKeptOrTheUpdateIsRefused` failed before.

The same refusal meets a program that deletes one entry and changes another in place to the same declared state. As in the table above, both programs pass the same value to `Set`,
so no result is right for both. The abort stays (`TestKnownIssueUpdateToStateOfDeletedEntryIsRefused`).

## A gap and two slowdowns in those fixes

An independent tester, a model, found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a second `Get`, a reassigned pointer of the first committed with another object's IBAN. | Only the last result of each key was remembered. | The first and the last of each key are, and the latest 16 others. | `TestLaterGetsDoNotHideAReassignedPointer` |
| 800 reads of 2,000 pointers aborted with `cpu_limit`. | Each `Get` formatted and sorted a path per pointer. | `Get` fills one slice from a cached layout of the type. Only a `Set` that keeps fields builds paths. | `TestRecordPointersDoesNotAllocatePerPointer` |
| Moving 6,000 equal elements aborted with `cpu_limit`. | The second pass ran without undeclared fields, and listed all candidates for each element. | It needs such a field, and keeps one list with a cursor. | `TestMovingEqualElementsTakesLinearTime` |

In one run on a shared machine, those reads took 1.17 s against 1.07 s without any recording, and the move 256 ms against 190 ms before both fixes.

Recording only values with undeclared fields was rejected: a pointer from a value without any can replace an object of another key that has some.

**What remains.** A result beyond that bound is forgotten (`TestKnownIssueManyRepeatedGetsHideAReassignedPointer`). Retaining all would let a loop of reads exhaust the
worker's memory, also in programs that declare every field. Weak pointers were not tried, because each needs an allocation in every `Get`.
