package groupview

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// GetAddressPrefix returns the prefix of the addresses of one counter or map, or of all of that kind if name is empty.
func GetAddressPrefix(kind keyspace.Kind, name string) []byte {
	if name == "" {
		return keyspace.NewAddress(kind, "")
	}
	return keyspace.NewAddress(kind, name, "")
}

// splitValueAddress relies on every key of a counter or map having one part.
func splitValueAddress(address []byte) (name, key string) {
	name, keyParts := keyspace.SplitAddress(address)
	if len(keyParts) > 0 {
		key = keyParts[0]
	}
	return name, key
}

// AppendReservations appends the API form of counters to keys.
func AppendReservations(keys []*reprisev1.CounterReservations, group int, counters []replica.CounterCopy) []*reprisev1.CounterReservations {
	for _, counter := range counters {
		_, key := splitValueAddress(counter.Address)
		keys = append(keys, &reprisev1.CounterReservations{
			Key: key, Amount: counter.Amount, Reserved: counter.Reserved, PreparedCredit: counter.PreparedCredit, Group: uint32(group),
		})
	}
	return keys
}

// ConvertExportPage returns the counters of a page that are not zero, and its map entries.
func ConvertExportPage(page *read.ExportPage) *reprisev1.ReadExportResponse {
	response := &reprisev1.ReadExportResponse{
		NextShard: uint32(page.Next.Shard), NextAddress: page.Next.Address, ShardCount: uint32(page.ShardCount),
	}
	addValue := func(address, value []byte) {
		switch name, key := splitValueAddress(address); {
		case len(value) == 0:
		case keyspace.GetKind(address) == keyspace.Map:
			response.Entries = append(response.Entries, &reprisev1.MapEntry{Map: name, Key: key, Value: apipayload.New(value)})
		case engine.DecodeCounter(value) != 0:
			response.Values = append(response.Values, &reprisev1.CounterValue{Counter: name, Key: key, Amount: engine.DecodeCounter(value)})
		}
	}
	for _, item := range page.Stored {
		if _, isChanged := page.Changed[string(item.Address)]; !isChanged {
			addValue(item.Address, item.Value)
		}
	}
	for address, value := range page.Changed {
		addValue([]byte(address), value)
	}
	return response
}
