package groupview

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// GetCounterPrefix returns the prefix of the addresses of one counter, or of all counters if name is empty.
func GetCounterPrefix(name string) []byte {
	if name == "" {
		return keyspace.NewAddress(keyspace.Counter, "")
	}
	return keyspace.NewAddress(keyspace.Counter, name, "")
}

// splitCounterAddress relies on every counter key having one part.
func splitCounterAddress(address []byte) (name, key string) {
	name, keyParts := keyspace.SplitAddress(address)
	if len(keyParts) > 0 {
		key = keyParts[0]
	}
	return name, key
}

// AppendReservations appends the API form of counters to keys.
func AppendReservations(keys []*reprisev1.CounterReservations, group int, counters []replica.CounterCopy) []*reprisev1.CounterReservations {
	for _, counter := range counters {
		_, key := splitCounterAddress(counter.Address)
		keys = append(keys, &reprisev1.CounterReservations{
			Key: key, Amount: counter.Amount, Reserved: counter.Reserved, PreparedCredit: counter.PreparedCredit, Group: uint32(group),
		})
	}
	return keys
}

// ConvertExportPage returns the values of a page that are not zero.
func ConvertExportPage(page *read.ExportPage) *reprisev1.ReadExportResponse {
	values := make([]reprisev1.CounterValue, len(page.Stored)+len(page.Changed))
	response := &reprisev1.ReadExportResponse{
		Values: make([]*reprisev1.CounterValue, 0, len(values)), NextShard: uint32(page.NextShard), ShardCount: uint32(page.ShardCount),
	}
	addValue := func(address []byte, amount int64) {
		if amount != 0 {
			value := &values[len(response.Values)]
			value.Counter, value.Key = splitCounterAddress(address)
			value.Amount, response.Values = amount, append(response.Values, value)
		}
	}
	for _, item := range page.Stored {
		if _, isChanged := page.Changed[string(item.Address)]; !isChanged {
			addValue(item.Address, engine.DecodeCounter(item.Value))
		}
	}
	for address, amount := range page.Changed {
		addValue([]byte(address), amount)
	}
	return response
}
