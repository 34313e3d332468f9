package stateview

// maxRecentTransactions bounds the transactions in flight that CopyBacklog moves to the front.
const maxRecentTransactions = 2048

// BacklogSlice is a bounded part of the transactions that wait for the leader.
type BacklogSlice struct {
	// Runnable holds transaction numbers.
	Runnable  []uint64
	Undecided []UndecidedTransaction
	// Fetches holds partial copies.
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
//
// The first of several slices has the transactions in flight instead, which would otherwise wait for all older ones.
// It also has every claimed fetch, because those occupy the slots of their endpoints. A transaction can therefore occur twice.
func (c *Copier) CopyBacklog(first uint64, limit int) BacklogSlice {
	slice := c.copySlice(c.state.ListTransactionWork(first, limit+1), limit)
	if first != 0 || slice.NextNumber == 0 {
		return slice
	}
	recent := c.copySlice(c.state.ListRecentWork(maxRecentTransactions), maxRecentTransactions)
	recent.NextNumber = 1
	for _, number := range c.state.ListClaimedWork() {
		c.reader.visitPendingFetches(number, func(fetch Fetch) {
			if fetch.IsClaimed {
				c.detachFetch(&fetch, new(0))
				recent.Fetches = append(recent.Fetches, fetch)
			}
		})
	}
	return recent
}

func (c *Copier) copySlice(numbers []uint64, limit int) (slice BacklogSlice) {
	budget := maxCopiedBytes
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
		if isOpen {
			c.reader.visitPendingFetches(number, func(fetch Fetch) {
				c.detachFetch(&fetch, new(0))
				budget -= len(fetch.Body)
				slice.Fetches = append(slice.Fetches, fetch)
			})
		}
	}
	return slice
}
