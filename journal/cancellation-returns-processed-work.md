# The cancellations of the restore procedure paid twice

Found by an independent check of the restore procedure, by a model. 20 workers received invoices from one key. The manual told the operator to repeat the messages and to cancel the
workers that the bank had served. A cancellation returns the message, so other workers paid all 10 invoices again under their own keys.

**Fix.** Only the manual changed. Clients do not repeat shared work that led to a processed request, and the operator removes what is left of it before releasing the endpoint.
`TestCancellationPaysOnceIfTheProcessedMessageIsNotRepeated` follows that procedure. `TestKnownIssueMessageOfACancelledTransactionIsPaidAgain` shows the result of omitting it.

**Options that were rejected without being built.**

- Omitting the cancellations passed in the control run only because each invoice reached the same worker again. Nothing guarantees that.
- A cancellation that consumes the received messages loses an unpaid invoice if the worker has received another one than in the source. Only the service's records show which
  invoices were paid.

**A failed attempt.** The second option was built later: an abort consumed its messages if the restore may have held requests. The known issue disappeared, but
`TestCancellationPaysOnceIfTheProcessedMessageIsNotRepeated` failed, because the unpaid invoice was lost. It was not kept.

**No rule is right without more input.** The restored worker has invoice `a`, and is cancelled. If it paid `a` in the source, `a` must be consumed. If it paid another invoice that
was not repeated, `a` must be returned. The backup and the operator's commands are the same in both cases.
