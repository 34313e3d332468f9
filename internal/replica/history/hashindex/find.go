package hashindex

import (
	"slices"
	"sort"
	"sync/atomic"
)

const pageBytes = bucketsPerPage * bucketBytes

// bucketCache has the verified buckets of a run's first pages. After Open, a page is nil until it is loaded.
type bucketCache []atomic.Pointer[[pageBytes]byte]

// resizeCache leaves c valid for the searches that are using it.
func (c bucketCache) resizeCache(pageCount uint64) bucketCache {
	if pageCount == uint64(len(c)) {
		return c
	}
	resized := make(bucketCache, pageCount)
	for index := range min(len(c), len(resized)) {
		resized[index].Store(c[index].Load())
	}
	return resized
}

// storeBucket fills the cache of a run that is being written.
func (c bucketCache) storeBucket(bucketIndex uint64, b *bucket) {
	pageIndex, offset := bucketIndex/bucketsPerPage, bucketIndex%bucketsPerPage*bucketBytes
	if pageIndex >= uint64(len(c)) {
		return
	}
	if offset == 0 {
		c[pageIndex].Store(new([pageBytes]byte))
	}
	copy(c[pageIndex].Load()[offset:], b[:])
}

// findBucket returns nil if the bucket is not cached.
func (c bucketCache) findBucket(bucketIndex uint64) *bucket {
	if pageIndex := bucketIndex / bucketsPerPage; pageIndex < uint64(len(c)) {
		if page := c[pageIndex].Load(); page != nil {
			return (*bucket)(page[bucketIndex%bucketsPerPage*bucketBytes:])
		}
	}
	return nil
}

// Find appends to matches at least one Match per entry whose hash is in hashes, in no particular order. It never waits
// for the I/O of another call.
func (x *Index) Find(hashes []uint64, matches []Match) ([]Match, error) {
	x.mutex.Lock()
	found, err := x.table.Find(hashes, matches)
	runs := x.searchedRuns
	x.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	var buffers readBuffers
	for _, searched := range runs {
		found, err = searched.findMatches(hashes, found, &buffers)
		if err != nil && !slices.Contains(x.getRuns(), searched.run) {
			return x.Find(hashes, matches) // The run was merged meanwhile, so its files may have been closed.
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// searchedRun is a run with the cache that it had at one time.
type searchedRun struct {
	run   *sortedRun
	cache bucketCache
}

// findMatches appends the run's matches for hashes.
func (s searchedRun) findMatches(hashes []uint64, matches []Match, buffers *readBuffers) ([]Match, error) {
	r := s.run
	if r.RunInfo != r.infoCopy {
		return nil, errDamagedIndex
	}
	s.prefetchBuckets(hashes)
	for queryIndex, hash := range hashes {
		filterHash := r.getFilterHash(hash)
		bucketIndex := scaleHash(filterHash, r.BucketCount)
		found, err := s.getBucket(bucketIndex, buffers)
		if err != nil {
			return nil, err
		}
		if !found.mayContain(filterHash) {
			continue
		}
		err = r.readEntries(found[:], buffers, func(encoded []byte) {
			p := r.getBucketPacking(bucketIndex)
			count, stored := p.countEntries(encoded), hash&hashMask
			index := sort.Search(count, func(index int) bool { return p.decodeEntry(encoded, index).hash >= stored })
			for ; index < count && p.decodeEntry(encoded, index).hash == stored; index++ {
				matches = append(matches, Match{queryIndex, p.decodeEntry(encoded, index).getSequence()})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return matches, nil
}

// prefetchBuckets loads both cache lines of each cached bucket. No load depends on another, so the processor
// overlaps their cache misses. The result and the directive keep the compiler from removing the loads.
//
//go:noinline
func (s searchedRun) prefetchBuckets(hashes []uint64) (sum byte) {
	for _, hash := range hashes {
		if cached := s.cache.findBucket(scaleHash(hash, s.run.BucketCount)); cached != nil {
			sum += cached[0] + cached[bucketBytes/2]
		}
	}
	return sum
}

func (s searchedRun) getBucket(bucketIndex uint64, buffers *readBuffers) (_ *bucket, err error) {
	if cached := s.cache.findBucket(bucketIndex); cached != nil {
		if !cached.isIntact(s.run.getChecksumSeed(bucketIndex)) {
			return nil, errDamagedIndex
		}
		return cached, nil
	}
	pageIndex := bucketIndex / bucketsPerPage
	if pageIndex >= uint64(len(s.cache)) {
		buffers.buckets, err = s.run.readBuckets(bucketIndex, 1, buffers.buckets)
		if err != nil {
			return nil, err
		}
		return (*bucket)(buffers.buckets), nil
	}
	if err := s.loadPage(pageIndex); err != nil {
		return nil, err
	}
	return s.cache.findBucket(bucketIndex), nil
}

func (s searchedRun) loadPage(pageIndex uint64) error {
	page := new([pageBytes]byte)
	if _, err := s.run.readBuckets(pageIndex*bucketsPerPage, bucketsPerPage, page[:]); err != nil {
		return err
	}
	s.cache[pageIndex].Store(page)
	return nil
}

// FillCache loads about maxBytes of the buckets that belong in the cache, and reports whether it is now complete.
func (x *Index) FillCache(maxBytes int) (isComplete bool, err error) {
	x.mutex.Lock()
	runs := x.searchedRuns
	x.mutex.Unlock()
	for _, s := range runs {
		if s.run.RunInfo != s.run.infoCopy {
			return false, errDamagedIndex
		}
		for pageIndex := range s.cache {
			if s.cache[pageIndex].Load() != nil {
				continue
			}
			if maxBytes <= 0 {
				return false, nil
			}
			if err := s.loadPage(uint64(pageIndex)); err != nil {
				return false, err
			}
			maxBytes -= pageBytes
		}
	}
	return true, nil
}
