package replica

import (
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// CounterCopy is a counter key with its committed value.
type CounterCopy struct {
	engine.TentativeAmounts
	Amount int64
}

// CopyCounters passes the state of counter keys at one moment to done. This group must own all addresses.
func (i *Inspector) CopyCounters(addresses [][]byte, done func([]CounterCopy, *request.Error)) {
	if err := i.shardMap.checkOwner(addresses); err != nil {
		done(nil, err)
		return
	}
	done = holdAnswer(i.leadership, request.NotLeader, done)
	state := i.machine.state
	i.machine.data.RunWhenCached(addresses, limits.MaxRequestBytes, func(err error) {
		if err != nil {
			done(nil, i.leadership.newUnavailableError(err))
			return
		}
		copies := make([]CounterCopy, len(addresses))
		for index, address := range addresses {
			amount := engine.DecodeCounter(state.GetValue(address))
			copies[index] = CounterCopy{state.GetTentativeAmounts(address), amount}
		}
		done(copies, nil)
	})
}

// CounterCursor is the position of a scan of counters. The zero value is the beginning.
type CounterCursor struct {
	// Term identifies the process that leads, because the parts differ between processes.
	Term     uint64
	NextPart int
}

// IsAtEnd reports whether the scan is complete.
func (c CounterCursor) IsAtEnd() bool { return c.NextPart >= memory.PartCount }

// CounterSlice is a part of a scan of counters.
type CounterSlice struct {
	Counters []CounterCopy
	Next     CounterCursor
}

// ScanTentativeCounters returns about maxCount counter keys with tentative amounts whose addresses begin with prefix.
func (i *Inspector) ScanTentativeCounters(
	prefix []byte, cursor CounterCursor, maxCount int, done func(CounterSlice, *request.Error),
) {
	term := i.leadership.term
	if cursor.NextPart > 0 && cursor.Term != term {
		done(CounterSlice{}, request.NewError(request.FailedPrecondition,
			"the leader of group %d has changed during the scan; start it again", i.self.Group))
		return
	}
	addresses, nextPart := i.machine.state.ScanTentativeAddresses(prefix, cursor.NextPart, maxCount)
	i.CopyCounters(addresses, func(counters []CounterCopy, err *request.Error) {
		done(CounterSlice{counters, CounterCursor{term, nextPart}}, err)
	})
}

// GetExportServer returns the server of the current term, for its exports.
func (i *Inspector) GetExportServer() *read.Server { return i.leadership.leader.GetReadServer() }
