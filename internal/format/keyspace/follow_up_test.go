package keyspace

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

func TestFollowUpIDsAreValidDistinctAndInTheParentShard(t *testing.T) {
	isUsed := map[string]bool{}
	for length := range limits.MaxIDBytes/3 + 1 {
		id := "c" + strings.Repeat("€", length)
		if err := CheckStartID(id); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			followUp := NewFollowUpID(id)
			if isUsed[followUp] || len(followUp) > limits.MaxIDBytes || !utf8.ValidString(followUp) ||
				GetTransactionShard(followUp) != GetTransactionShard(id) || CheckStartID(followUp) == nil {
				t.Fatalf("the follow-up of %q is %q, expected a new, valid and reserved ID in the same shard", id, followUp)
			}
			isUsed[followUp], id = true, followUp
		}
	}
}
