package engine

import "bytes"

// Format version 2 accepted several changes to one counter from a worker without the SDK, and checked each by itself.
// That can leave a counter negative, overflowed or below its reservations. In a converted group, the assertion on the
// amounts therefore exempts a counter that the import or such a commit has changed, or that was invalid before the entry.
// The counter behaves as under version 2: it honors its reservations, and grants no new one that it does not cover.

// exemptImportedCounter is called before the import adds to the tentative amounts of address.
func (s *State) exemptImportedCounter(address []byte) {
	s.accounts.getAccount(address).mayBeInvalid = s.accounts.isConverted
}

// exemptRepeatedChanges exempts the counters of p unless they are in ascending order, as from the SDK.
func (s *State) exemptRepeatedChanges(p *participation) {
	if !s.accounts.isConverted {
		return
	}
	var previous []byte
	isAscending := true
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectAdd {
			isAscending, previous = isAscending && bytes.Compare(previous, e.address) < 0, e.address
		}
	}
	for i := 0; i < len(p.effects) && !isAscending; i++ {
		if e := &p.effects[i]; e.kind == effectAdd {
			s.accounts.getAccount(e.address).mayBeInvalid = true
		}
	}
}
