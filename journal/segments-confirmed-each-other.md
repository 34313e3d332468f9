# Two uploads to an empty mount point confirmed each other

**Found by** a model, in the log of a new test that failed once on an overloaded machine.

**Symptom.** The archive's mount point became an empty directory while uploads were slow. Every node first reported the lost log. Seconds later the leader continued there, so it would have paid into a store that no restore reads.

**Cause.** [A segment gets its receipt if its predecessor exists](source-in-another-store.md). Two followers had different outdated tails, and created the segments 2 and 3 in the empty store. Each was refused, but the next reader found a tail with a predecessor.

**Fix.** The predecessor must have a receipt too. No segment in the other store can get the first one.
A store may lack receipts for good reasons: they were lost, the witness is new, or the format is earlier. It then continues if it has the latest snapshot with its files and history, and every later segment.

| Rejected by reasoning | Why |
|---|---|
| Followers always read the tail | The mount can change between that read and the creation. |
| Compare the predecessor's last entry | Two followers of an idle group upload up to the same entry. |
| Check only the receipt | With a witness, the receipts survive the change of the mount. |

**The opposite order.** An independent test, by a model, let the mount return just after a creation in the empty directory. The real store then got a receipt without its segment, so payments waited for good, and a restore refused the latest cut.
The segment's own existence is now checked after that of its predecessor. `TestSegmentInAnotherStoreGetsNoReceiptAfterTheMountHasReturned` shows it; real processes have only the finder's case. A mount that changes twice within one upload can still cause it.

**Remains.** With a witness, such a chain can still continue, but the receipts then make a restore name the missing segments. Without one, it also needs a whole snapshot that reaches the other store before the leader notices.

**Cost.** Two more requests per segment, before its receipt. Their latency on S3 was not measured. A store that has lost its receipts and another needed object at once needs a new `url`.

**Test.** `TestSourceContinuesNoSegmentsThatHaveReachedAnotherStore`, on real processes. It places the two segments itself, because the race is rare.
