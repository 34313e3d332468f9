package engine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// These methods are called between entries.

// getLiveByteCount estimates the memory of the accounts in use.
func (t *accountTable) getLiveByteCount() int { return len(t.accounts) * int(unsafe.Sizeof(account{})) }

// getValue returns the committed value of a counter or map entry, without the reserved amount, or nil.
func (t *accountTable) getValue(address []byte) []byte {
	committed := t.readValue(memory.HashKey(address))
	committed.reserved = 0
	return committed.encodeValue(nil)
}

func (t *accountTable) getTentativeAmounts(address []byte) TentativeAmounts {
	amounts := TentativeAmounts{Address: address, Reserved: t.readValue(memory.HashKey(address)).reserved}
	if a := t.findAccount(memory.HashKey(address)); a != nil {
		amounts.PreparedCredit = a.preparedCredit
	}
	return amounts
}

// residentScanner is a Data that can list the counters with reservations without reading the disk.
type residentScanner interface {
	ScanResident(part int, visit func(address []byte)) (scannedCount int)
}

// scanTentativeAddresses returns the addresses with prefix that have a reservation or a prepared credit, from
// firstPart on; see memory.Table.ScanPart. It stops after the part in which it has scanned scanLimit addresses.
func (t *accountTable) scanTentativeAddresses(
	prefix []byte, firstPart, scanLimit int,
) (addresses [][]byte, nextPart int) {
	scanner, canScan := t.data.(residentScanner)
	if !canScan {
		return nil, memory.PartCount
	}
	addAddress := func(address []byte) {
		if bytes.HasPrefix(address, prefix) {
			addresses = append(addresses, slices.Clone(address))
		}
	}
	for nextPart = firstPart; nextPart < memory.PartCount && scanLimit > 0; nextPart++ {
		scanLimit -= scanner.ScanResident(nextPart, addAddress)
	}
	for _, a := range t.accounts {
		if part := memory.GetPart(a.address); a.preparedCredit != 0 && firstPart <= part && part < nextPart {
			addAddress(a.address)
		}
	}
	slices.SortFunc(addresses, bytes.Compare)
	return slices.CompactFunc(addresses, bytes.Equal), nextPart
}

// compareTentative returns an error for each account whose tentative state differs from that in expected, which has
// been derived from the holds and effects.
func (t *accountTable) compareTentative(expected *accountTable) error {
	for _, a := range t.accounts {
		expected.getAccount(a.address)
	}
	describe := func(a *account) string {
		return fmt.Sprintf("reserved=%d, prepared_credit=%d, retain_count=%d and %d prepares with the hash %x",
			a.reserved, a.preparedCredit, a.retainCount, a.prepared.count, a.prepared.hash)
	}
	var violations []error
	for _, derived := range expected.accounts {
		actual := t.findAccount(derived.getKey())
		if actual == nil {
			actual = &account{accountValue: t.readValue(derived.getKey())}
		}
		if actual.reserved != derived.reserved || actual.preparedCredit != derived.preparedCredit ||
			actual.retainCount != derived.retainCount || actual.prepared.hash != derived.prepared.hash {
			violations = append(violations, fmt.Errorf("%s has %s, expected %s",
				describeAddress(derived.address), describe(actual), describe(derived)))
		}
	}
	return errors.Join(violations...)
}
