package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// MaxComparedReads bounds the reads of one call of Inspector.FindWrongReads.
const MaxComparedReads = 256

// FindWrongReads passes the index of each read whose lock is held in this group, and whose key has another value.
func (i *Inspector) FindWrongReads(reads []engine.LockedRead, done func([]int, *request.Error)) {
	done = holdAnswer(i.leadership, request.NotLeader, done)
	state := i.machine.state
	addresses := slices.DeleteFunc(state.ListLockedAddresses(reads), func(address []byte) bool { return address == nil })
	i.machine.data.RunWhenCached(addresses, 2*MaxComparedReads*limits.MaxPayloadBytes, func(err error) {
		if err != nil {
			done(nil, i.leadership.newUnavailableError(err))
			return
		}
		var indexes []int
		// A transaction may have released its lock while the values were loaded.
		for index, address := range state.ListLockedAddresses(reads) {
			if address != nil && !reads[index].HasValue(state.GetValue(address)) {
				indexes = append(indexes, index)
			}
		}
		done(indexes, nil)
	})
}
