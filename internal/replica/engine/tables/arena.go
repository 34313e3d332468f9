package tables

const (
	arenaBlockLength = 64
	// maxArenaBlocks bounds the memory that one very large entry leaves behind.
	maxArenaBlocks = 256
)

// Arena hands out zeroed values that live until its reset.
type Arena[T any] struct {
	blocks    []*[arenaBlockLength]T
	usedCount int
}

// AllocateElement returns a zero value.
func (a *Arena[T]) AllocateElement() *T {
	if a.usedCount == len(a.blocks)*arenaBlockLength {
		a.blocks = append(a.blocks, new([arenaBlockLength]T))
	}
	value := &a.blocks[a.usedCount/arenaBlockLength][a.usedCount%arenaBlockLength]
	a.usedCount++
	var zero T
	*value = zero
	return value
}

// ReleaseElements invalidates all elements.
func (a *Arena[T]) ReleaseElements() {
	a.usedCount = 0
	if len(a.blocks) > maxArenaBlocks {
		a.blocks = nil
	}
}
