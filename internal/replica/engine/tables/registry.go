package tables

import (
	"bufio"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// HashedContainer is a container with a hash of its content, which is zero if it is empty.
type HashedContainer interface {
	GetCount() int
	GetHash() uint64
}

// StoredContainer is a part of a snapshot.
type StoredContainer interface {
	memory.Container
	GetCount() int
}

// NamedContainer is an element of a Registry. Its name is "package.field".
type NamedContainer struct {
	Name string
	StoredContainer
}

// Registry lists the containers of all roles for the state hash and for snapshots. The order of the additions is part of
// the snapshot format.
type Registry struct {
	stored []NamedContainer
	byName map[string]HashedContainer
	// exact has the containers whose hash is exact after each entry, and cached the others.
	exact, cached []HashedContainer
	flushable     []interface{ FlushRecords() }
	reclaimable   []interface{ ReclaimRecords() }
	recordTables  []recordCache
}

// recordCache is a RecordTable.
type recordCache interface {
	TrimCache()
	enableEagerEviction()
}

// AddStored adds a container that is exact after each entry.
func (r *Registry) AddStored(name string, container StoredContainer) {
	r.stored = append(r.stored, NamedContainer{name, container})
	r.AddDerived(name, container)
	if reclaimable, canReclaim := container.(interface{ ReclaimRecords() }); canReclaim {
		r.reclaimable = append(r.reclaimable, reclaimable)
	}
}

// AddCached adds a container that is exact only after FlushRecords.
func (r *Registry) AddCached(name string, container StoredContainer) {
	r.stored, r.cached = append(r.stored, NamedContainer{name, container}), append(r.cached, container)
	r.setName(name, container)
	if flushable, canFlush := container.(interface{ FlushRecords() }); canFlush {
		r.flushable = append(r.flushable, flushable)
	}
	if table, hasRecords := container.(recordCache); hasRecords {
		r.recordTables = append(r.recordTables, table)
	}
}

// AddDerived adds an index that the state hash covers, but that its role rebuilds from a snapshot.
func (r *Registry) AddDerived(name string, index HashedContainer) {
	r.exact = append(r.exact, index)
	r.setName(name, index)
}

func (r *Registry) setName(name string, container HashedContainer) {
	if typed, hasRows := container.(interface{ requireRowType() }); hasRows {
		typed.requireRowType()
	}
	if r.byName == nil {
		r.byName = map[string]HashedContainer{}
	}
	r.byName[name] = container
}

// Find returns the container with the given name, or nil.
func (r *Registry) Find(name string) HashedContainer { return r.byName[name] }

// ListStored returns the parts of a snapshot. The caller must not modify the list.
func (r *Registry) ListStored() []NamedContainer { return r.stored }

// FlushRecords makes every container exact.
func (r *Registry) FlushRecords() {
	for _, container := range r.flushable {
		container.FlushRecords()
	}
}

// EnableEagerEviction makes each RecordTable evict a record after each command that uses it. One that the result of the entry
// may point to follows at the end of the entry.
func (r *Registry) EnableEagerEviction() {
	for _, table := range r.recordTables {
		table.enableEagerEviction()
	}
}

// TrimCaches calls RecordTable.TrimCache.
func (r *Registry) TrimCaches() {
	for _, table := range r.recordTables {
		table.TrimCache()
	}
}

// ReclaimRecords invalidates the values that have been replaced or deleted.
func (r *Registry) ReclaimRecords() {
	for _, container := range r.reclaimable {
		container.ReclaimRecords()
	}
}

// AppendHashes appends the hash of each container. includesCached requires a preceding FlushRecords.
func (r *Registry) AppendHashes(buffer []byte, includesCached bool) []byte {
	for _, container := range r.exact {
		buffer = AppendWord(buffer, container.GetHash())
	}
	for i := 0; includesCached && i < len(r.cached); i++ {
		buffer = AppendWord(buffer, r.cached[i].GetHash())
	}
	return buffer
}

// GetLiveByteCount returns the size of all rows of variable length.
func (r *Registry) GetLiveByteCount() (byteCount int) {
	for _, container := range r.stored {
		if sized, hasSize := container.StoredContainer.(interface{ GetLiveByteCount() int }); hasSize {
			byteCount += sized.GetLiveByteCount()
		}
	}
	return byteCount
}

// BytesView is a memory.View of encoded content.
type BytesView []byte

// Dump writes the length, in 8 little-endian bytes, and the content.
func (v BytesView) Dump(writer *bufio.Writer) error {
	if err := binary.Write(writer, binary.LittleEndian, int64(len(v))); err != nil {
		return err
	}
	_, err := writer.Write(v)
	return err
}

func (BytesView) Release() {}
