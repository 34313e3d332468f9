# A list silently omitted the children of a parent whose group was cut off

**Found by** the record checker of an independent test, by a model.

**Symptom.** A parent's commit was reported, and a later list had neither its child nor an unreachable group.

**Cause.** The child's group [waited 1 s](list-omits-aborting-and-new.md) for the decisions of its prepared parents, and then answered as usual. The client could reach both groups.

**Fix.** It sends a barrier to the home of each such parent. If that passes, the parent had not committed when the list began, and is no longer awaited. Otherwise the list names that home as unreachable.
Naming the home of every slow parent was rejected, because the failure of a third group would cause false reports.

**Test.** `TestListNamesTheGroupOfAParentThatMayHaveCommitted`.
