// Package nondeterministic breaks each rule once.
package nondeterministic

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func breakRules(values map[int]int, tasks *sync.WaitGroup) {
	_ = time.Now()
	go func() {}()
	tasks.Go(func() {})
	_ = rand.IntN(os.Getpid())
	_ = disk.OS{}
	for range values {
	}
	_ = slices.Collect(maps.Keys(values))
}

func followRules(values map[int]int, source *rand.Rand) {
	_ = time.UnixMicro(source.Int64()).After(time.Time{})
	_ = slices.Sorted(maps.Keys(values))
}
