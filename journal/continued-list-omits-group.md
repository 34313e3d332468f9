# A continued list omitted a group and reported success

**Found by** an independent check of the clients, by a model.

**How it showed.** Group 1 had no majority during the first page of `tx list`. After its recovery, `--cursor` exited with 0 and no unreachable group,
although the pages had 52 of 100 transactions.

**Cause.** A response names a group only on the page on which it fails. The command knew nothing of the pages of an earlier process.

**Fix.** The command reads the omitted groups from the cursor, names them, and exits with 6. The API is unchanged: its callers, such as the console,
collect the groups of all pages, and would show repeated ones twice. Resuming the group's scan would break the order of the list.

**Test.** `TestContinuedListReportsTheGroupsThatItsCursorOmits`, which failed before the fix. Its first version mocked `ListTransactions`, which was a wrong
guess: the Go client runs the coordinator itself.
