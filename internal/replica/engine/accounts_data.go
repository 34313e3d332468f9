package engine

// cachedData is a Data with a cache in front of a disk. *datastore.Store implements it, and documents the methods.
type cachedData interface {
	View(address []byte) []byte
	Replace(address, previous, value []byte)
	Prefetch(addresses [][]byte)
	Err() error
}

// plainData adapts a Data that is entirely in memory, or is nil.
type plainData struct{ data Data }

func (d plainData) View(address []byte) []byte {
	if d.data == nil {
		return nil
	}
	return d.data.Get(address)
}

func (d plainData) Replace(address, _, value []byte) { d.data.Put(address, value) }

func (plainData) Prefetch([][]byte) {}

func (plainData) Err() error { return nil }
