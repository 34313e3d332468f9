// Package tally counts the commits of transactions that each add 1 to a counter key in their home group.
package tally

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

const pollInterval = 10 * time.Millisecond

// Tally is one key of a counter in each group.
type Tally struct {
	cluster *client.Client
	keys    []client.ReadKey // By group.
}

// New returns a Tally whose keys start with prefix.
func New(cluster *client.Client, counter, prefix string) Tally {
	keys := make([]client.ReadKey, cluster.GetGroupCount())
	for number, foundCount := 0, 0; foundCount < len(keys); number++ {
		key := prefix + "account-" + strconv.Itoa(number)
		if group := keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, counter, key), len(keys)); keys[group].Key == "" {
			keys[group] = client.ReadKey{Counter: counter, Key: key}
			foundCount++
		}
	}
	return Tally{cluster, keys}
}

// GetKey returns the key to which the transaction with the given id adds.
func (t Tally) GetKey(id string) string { return t.keys[t.cluster.GetHomeGroup(id)].Key }

// WaitForSum waits until the values sum to minimum, and fails if they exceed maximum.
func (t Tally) WaitForSum(ctx context.Context, minimum, maximum int) error {
	for ; ; time.Sleep(pollInterval) {
		snapshot, err := t.cluster.Read(ctx, t.keys...)
		if err != nil {
			return fmt.Errorf("wait for %d commits: %w", minimum, cmp.Or(context.Cause(ctx), err))
		}
		sum := 0
		for _, value := range snapshot.Values {
			sum += int(value.Amount)
		}
		if sum > maximum {
			return fmt.Errorf("%d transactions add 1 each, but the values sum to %d", maximum, sum)
		}
		if sum >= minimum {
			return nil
		}
	}
}
