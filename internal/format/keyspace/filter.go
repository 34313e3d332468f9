package keyspace

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// HashFilter identifies the filter of a case, and is "" if that has none. It is the sender of a topic cursor that only waits with
// this filter obey: one with another filter may match an earlier publication than the one that was rejected.
func HashFilter(sender string, attributes []*programpb.Attribute) string {
	if sender == "" && len(attributes) == 0 {
		return ""
	}
	hash := xxh3.HashString(sender)
	for _, attribute := range attributes {
		hash += xxh3.HashStringSeed(attribute.Value, xxh3.HashString(attribute.Name))
	}
	return fmt.Sprintf("%016x", hash)
}
