package stateview

// BacklogSlice is a bounded part of the transactions that wait for the leader.
type BacklogSlice struct {
	// Runnable holds transaction numbers.
	Runnable  []uint64
	Undecided []UndecidedTransaction
	// Fetches holds partial copies. It is empty during the pause after a restore.
	Fetches []Fetch
	// NextNumber is the first transaction number of the next slice, or zero after the last slice.
	NextNumber uint64
}

// UndecidedTransaction is a transaction that waits for attestations. ByteCount is Transaction.GetByteCount.
type UndecidedTransaction struct {
	Number    uint64
	ByteCount int
}

// CopyBacklog returns the slice that begins at the transaction number first. It ends after limit transactions, or
// with the transaction that reaches limit fetches or maxCopiedBytes. limit must be positive.
func (c *Copier) CopyBacklog(first uint64, limit int) (slice BacklogSlice) {
	numbers, budget := c.state.ListTransactionWork(first, limit+1), maxCopiedBytes
	for i, number := range numbers {
		if i == limit || len(slice.Fetches) >= limit || budget <= 0 {
			slice.NextNumber = number
			break
		}
		t, isOpen := c.reader.FindTransaction(number)
		budget -= t.GetByteCount()
		switch t.Status {
		case Runnable:
			slice.Runnable = append(slice.Runnable, number)
		case Undecided:
			slice.Undecided = append(slice.Undecided, UndecidedTransaction{number, t.GetByteCount()})
		}
		if isOpen && !c.summary.Restoration.GetIsPaused() {
			c.reader.visitPendingFetches(number, func(fetch Fetch) {
				c.detachFetch(&fetch, new(0))
				budget -= len(fetch.Body)
				slice.Fetches = append(slice.Fetches, fetch)
			})
		}
	}
	return slice
}
