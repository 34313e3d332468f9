# `tx describe` did not show a waiting cancellation

Reported in a list of open bugs, by a model.

**Symptom.** The description showed a pending fetch, but not the cancellation that suspended it.

**Cause.** A cancellation request is stored beside its transaction, and the inspector copied only the transaction.

**Fix.** The description has the time of the request, which the command prints. The console shows that the cancellation waits. Before format version 4 the request is not logged, and is not shown.

**Test.** `TestDescribeShowsWaitingCancellation` was written with the fix, and fails without the command's new line.
