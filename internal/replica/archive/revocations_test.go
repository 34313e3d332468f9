package archive

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestConcurrentUpdatesLoseNoRevocation(t *testing.T) {
	const letters = "abcdefghijklmnop"
	store := &simulation.ObjectStore{}
	timeline := Timeline{store, "cluster"}
	if _, err := timeline.ReadRevocations(); !errors.Is(err, ErrNoRevocations) {
		t.Errorf("an empty timeline has the error %v, expected %v", err, ErrNoRevocations)
	}
	var nodes sync.WaitGroup
	for _, letter := range []byte(letters) {
		nodes.Go(func() {
			err := timeline.UpdateRevocations(func(stored []byte) []byte {
				return slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(stored), letter))))
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	nodes.Wait()
	if list, err := timeline.ReadRevocations(); string(list) != letters {
		t.Fatalf("the list is %q with the error %v, expected %q", list, err, letters)
	}
	testkit.RequireNoError(t, timeline.UpdateRevocations(slices.Clone))
	names := store.ListRecursively("cluster-cluster/revocations/")
	if len(names) != 1 {
		t.Fatalf("the store has the lists %q, expected one", names)
	}
	testkit.RequireNoError(t, store.Delete(names[0]))
	if _, err := timeline.ReadRevocations(); err == nil || !strings.Contains(err.Error(), names[0]) {
		t.Errorf("a lost list has the error %v, expected its name", err)
	}
}
