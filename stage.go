package reprise

// Continue makes the program's return commit one stage of the transaction instead of ending it. The next stage runs
// program, which must be in the same executable, on input. Continue returns nil, for use in the return statement:
//
//	return status, tx.Continue("shipment", remainingLegs)
//
// The stage's effects commit at once, its locks are released, and its result is what Lookup shows from then on. It has
// an outcome and an audit of its own, under an ID that begins with the transaction's. No later abort undoes it.
//
// The next stage keeps the ID, the labels, the deadline, a pending cancellation, the position in each topic, the result of
// [Tx.GetParentAbort], the follow-up of [Tx.StartOnAbort], and what remains of every reservation; it takes that with
// [Counter.Reserve]. It gets no message that an earlier stage has received. Everything else begins anew: the record and its
// limits, the idempotency keys, [Tx.AllowAbort], [Tx.DisableCancellation] and [Tx.HoldOnPanic].
//
// The transaction aborts with the code invalid_argument if program is unknown or rejects input, or if a call that is
// recorded follows Continue.
func (tx *Tx) Continue(program string, input any) error {
	tx.execution.Continue(program, tx.encodeInput(input))
	return nil
}

// ContinueWithFollowUp is like [Tx.Continue], but the commit also replaces the follow-up of [Tx.StartOnAbort], or removes it
// if followUp is nil. Use it if the present follow-up would compensate something that this stage makes final.
func (tx *Tx) ContinueWithFollowUp(program string, input any, followUp *FollowUp) error {
	tx.execution.SetFollowUp(nil, false)
	if followUp != nil {
		tx.execution.SetFollowUp(tx.encodeFollowUp(followUp), false)
	}
	return tx.Continue(program, input)
}

// GetStage returns 1 plus the number of stages that the transaction has committed with [Tx.Continue].
func (tx *Tx) GetStage() int { return tx.execution.GetStage() }
