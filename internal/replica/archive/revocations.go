package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const revocationDirectory = "revocations"

// ErrNoRevocations is the error of ReadRevocations for a timeline that has never had a list, not even an empty one.
var ErrNoRevocations = errors.New("the archive has no list of revocations")

func (t Timeline) getRevocationNames(number uint64) (name, receiptName string) {
	text := fmt.Sprintf("%012d", number)
	return t.getSharedName(revocationDirectory, text), t.getSharedName(receiptDirectory, revocationDirectory, text)
}

// listRevocationNumbers begins with zero, and includes the lists that have only a receipt.
func (t Timeline) listRevocationNumbers() ([]uint64, error) {
	confirmed, receiptErr := listNumbers(t.Store, t.getSharedName(receiptDirectory, revocationDirectory))
	stored, err := listNumbers(t.Store, t.getSharedName(revocationDirectory))
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat([]uint64{0}, confirmed, stored)))), cmp.Or(receiptErr, err)
}

// ReadRevocations returns the latest list of UpdateRevocations.
func (t Timeline) ReadRevocations() (list []byte, err error) {
	numbers, err := t.listRevocationNumbers()
	if err != nil || len(numbers) == 1 {
		return nil, cmp.Or(err, ErrNoRevocations)
	}
	name, _ := t.getRevocationNames(slices.Max(numbers))
	return readChecksummed(t.Store, name)
}

// UpdateRevocations returns once the latest list is one that merge leaves unchanged. merge gets nil in place of a missing or
// damaged list, so its result must have every acknowledged revocation. Any number of nodes may call it concurrently.
func (t Timeline) UpdateRevocations(merge func(stored []byte) []byte) error {
	// A creation proves nothing, because its number may have been deleted after a later one.
	for {
		numbers, err := t.listRevocationNumbers()
		if err != nil {
			return err
		}
		lastNumber := slices.Max(numbers)
		name, receiptName := t.getRevocationNames(lastNumber)
		stored, err := readChecksummed(t.Store, name)
		if err != nil && !IsDamage(err) {
			return err
		}
		if merged := merge(stored); err != nil || !bytes.Equal(merged, stored) {
			name, _ = t.getRevocationNames(lastNumber + 1)
			if err := ignoreExisting(createObject(t.Store, name, disk.EncodeChecksummed(objectVersion, merged))); err != nil {
				return err
			}
			continue
		}
		err = ignoreExisting(createObject(t.Store, receiptName, []byte{0}))
		for _, number := range numbers[1 : len(numbers)-1] {
			name, receiptName = t.getRevocationNames(number)
			if err == nil {
				err = errors.Join(t.Store.Delete(receiptName), t.Store.Delete(name))
			}
		}
		return err
	}
}
