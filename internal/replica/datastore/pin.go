package datastore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// minLoadJobSize is the number of reads that justifies the wake-up of another thread.
	minLoadJobSize = 32
	// maxPinnedBytes bounds the values of one call of Pin.
	maxPinnedBytes = 4 << 20
)

// ErrTooLarge is the result of RunWhenCached for values that exceed its limit.
var ErrTooLarge = errors.New("the values exceed the size limit")

// Pin loads the values of some addresses off the loop, and keeps them in the cache until Release.
//
// An address that is not cached has its latest value in the database. It gets an item with isLoading, which a write
// meanwhile clears. That item is pinned and cannot be replaced by another, so a job never installs an outdated value.
type Pin struct {
	store     *Store
	addresses []memory.HashedKey
	// jobCount is the number of jobs that have not completed.
	jobCount int
	// cachedBytes is the size of the values that needed no read.
	cachedBytes int
	err         error
	isTooLarge  bool
	onLoaded    func()
}

// IsComplete reports whether all values are cached. No Pin is needed then, until the next write or Pin.
func (s *Store) IsComplete() bool { return s.cache.isComplete.isSet() }

// Pin starts to load the values that a log entry needs, with parallel reads. Unless IsLoaded holds at once, it calls
// onLoaded when that holds. A failed read sets Err. The addresses must not be modified afterwards.
//
// If the values exceed maxPinnedBytes, it loads only a part and pins none, because the entry will use only a part.
func (s *Store) Pin(addresses [][]byte, onLoaded func()) *Pin {
	return s.pinWithinLimit(addresses, maxPinnedBytes, onLoaded)
}

func (s *Store) pinWithinLimit(addresses [][]byte, maxBytes int, onLoaded func()) *Pin {
	pin, missing := s.pinItems(addresses)
	pin.onLoaded = func() {
		s.err = cmp.Or(s.err, pin.err)
		if pin.isTooLarge {
			pin.Release()
		}
		onLoaded()
	}
	if pin.cachedBytes > maxBytes {
		pin.Release()
	} else if s.checkReadable() == nil {
		queue, jobSize := platform.QueueLoad, max(minLoadJobSize, len(missing)/platform.LoadQueueCount+1)
		for part := range slices.Chunk(missing, jobSize) {
			pin.startJob(queue, part, (maxBytes-pin.cachedBytes)/len(missing)*len(part))
			queue++
		}
	}
	return pin
}

// RunWhenCached calls done at a time at which the values of all addresses are cached, at once if they are now. Its
// reads do not delay those of Pin, and end with ErrTooLarge once they have exceeded maxBytes.
func (s *Store) RunWhenCached(addresses [][]byte, maxBytes int, done func(error)) {
	if err := s.checkReadable(); err != nil || s.IsComplete() {
		done(err)
		return
	}
	pin, missing := s.pinItems(addresses)
	pin.onLoaded = func() {
		s.recordPermanentError(pin.err)
		if pin.isTooLarge {
			pin.err = ErrTooLarge
		}
		done(cmp.Or(pin.err, s.checkReadable()))
		pin.Release()
	}
	if len(missing) > 0 {
		pin.startJob(platform.QueueRead, missing, maxBytes)
	} else {
		pin.onLoaded()
	}
}

func (s *Store) pinItems(addresses [][]byte) (pin *Pin, missing [][]byte) {
	pin = &Pin{store: s, addresses: make([]memory.HashedKey, len(addresses))}
	for index, address := range addresses {
		pin.addresses[index] = memory.HashKey(address)
	}
	for batch := range slices.Chunk(pin.addresses, prefetchBatchSize) {
		s.cache.items.Prefetch(batch)
		for _, address := range batch {
			if valueBytes, isLoading := s.cache.pinItem(address); isLoading {
				missing = append(missing, address.Bytes)
			} else {
				pin.cachedBytes += valueBytes
			}
		}
	}
	return pin, missing
}

func (p *Pin) startJob(queue platform.Queue, addresses [][]byte, maxBytes int) {
	s := p.store
	p.jobCount++
	s.loadJobCount++
	s.config.Loop.Submit(queue, func() func() {
		items, err := readItems(s.database, addresses, maxBytes)
		return func() { p.finishJob(items, err) }
	})
}

func (p *Pin) finishJob(items []Item, err error) {
	s := p.store
	if errors.Is(err, ErrTooLarge) {
		p.isTooLarge, err = true, nil
	}
	p.jobCount, p.err = p.jobCount-1, cmp.Or(p.err, err)
	s.endLoadJob()
	if isReleased := p.addresses == nil; isReleased {
		return
	}
	var loading item
	for _, loaded := range items {
		if s.cache.findItem(memory.HashKey(loaded.Address), &loading) && loading.Metadata.isLoading.isSet() {
			s.cache.finishLoading(&loading, loaded.Value)
		}
	}
	if p.IsLoaded() {
		p.onLoaded()
	}
}

func (s *Store) endLoadJob() {
	s.loadJobCount--
	if s.loadJobCount == 0 && s.onLoadsFinished != nil {
		s.onLoadsFinished()
	}
}

// IsLoaded reports whether all reads have ended.
func (p *Pin) IsLoaded() bool { return p.jobCount == 0 }

// Release allows the eviction of the values, and cancels the call of onLoaded.
func (p *Pin) Release() {
	for batch := range slices.Chunk(p.addresses, prefetchBatchSize) {
		p.store.cache.items.Prefetch(batch)
		for _, address := range batch {
			p.store.cache.unpinItem(address)
		}
	}
	p.addresses = nil
}
