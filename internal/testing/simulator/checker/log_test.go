package checker

import (
	"crypto/sha256"
	"slices"
	"testing"
)

func TestFindSeedToleratesTwoSplitsAtAnyPosition(t *testing.T) {
	seed, otherSeed, header := sha256.Sum256([]byte("entry")), sha256.Sum256([]byte("other entry")), []byte{0, 0, 0}
	for first := range len(seed) {
		for second := first; second < len(seed); second++ {
			tail := slices.Concat(header, seed[:first], header, seed[first:second], header, seed[second:])
			if findSeed(tail, seed[:]) == len(tail) {
				t.Fatalf("findSeed misses a seed that is split at the bytes %d and %d", first, second)
			}
			if position := findSeed(tail, otherSeed[:]); position != len(tail) {
				t.Fatalf("findSeed finds another seed at position %d, expected %d", position, len(tail))
			}
		}
	}
}
