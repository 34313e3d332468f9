package keyspace

import (
	"fmt"
	"testing"
)

func TestInitialShardMapAssignsShardsAsEarlierReleases(t *testing.T) {
	for _, groupCount := range []int{1, 2, 3, 48, ShardCount} {
		shardMap := NewInitialShardMap(groupCount)
		for number := range 10_000 {
			id := fmt.Sprint(number)
			home, owner := shardMap.GetHome(id), shardMap.GetOwner(NewAddress(Counter, "accounts", id))
			if expected := GetTransactionShard(id) % groupCount; home != expected || owner != expected {
				t.Fatalf("%q has home %d and owner %d among %d groups, expected %d", id, home, owner, groupCount, expected)
			}
		}
	}
}

func TestStoredTextOfShardMapIsStable(t *testing.T) {
	const expected = "2 groups (epoch 1, digest 1b120b9f33f84c19)"
	if text := NewInitialShardMap(2).String(); text != expected {
		t.Fatalf("the text is %q, expected %q", text, expected)
	}
}
