package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// cachedData is a Data with a cache in front of a disk. *datastore.Store implements it, and documents the methods.
type cachedData interface {
	ViewHashed(address memory.HashedKey) []byte
	Replace(address memory.HashedKey, previous, value []byte)
	Prefetch(addresses []memory.HashedKey)
	Err() error
}

// plainData adapts a Data that is entirely in memory, or is nil.
type plainData struct{ data Data }

func (d plainData) ViewHashed(address memory.HashedKey) []byte {
	if d.data == nil {
		return nil
	}
	return d.data.Get(address.Bytes)
}

func (d plainData) Replace(address memory.HashedKey, _, value []byte) {
	d.data.Put(address.Bytes, value)
}

func (plainData) Prefetch([]memory.HashedKey) {}

func (plainData) Err() error { return nil }
