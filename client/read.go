package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ReadKey names a key of a counter or of a map. Exactly one of Counter and Map is set.
type ReadKey struct {
	Counter string
	Map     string
	Key     string
}

// ReadValue is the committed value of a ReadKey.
type ReadValue struct {
	// Amount is the value of a counter.
	Amount int64
	// Value is the value of a map entry. It is empty if the entry does not exist.
	Value Value
	// Group is the group that owns the key.
	Group int
}

// Snapshot holds values as of one timestamp.
type Snapshot struct {
	Values    []ReadValue
	Timestamp int64
}

// Read returns the values of 1 to 10,000 keys, in their order, as one snapshot across groups. The
// snapshot includes every commit that was acknowledged before the call.
func (c *Client) Read(ctx context.Context, keys ...ReadKey) (Snapshot, error) {
	request := &reprisev1.ReadRequest{Keys: make([]*reprisev1.ReadKey, len(keys))}
	for index, key := range keys {
		request.Keys[index] = &reprisev1.ReadKey{Counter: key.Counter, Map: key.Map, Key: key.Key}
	}
	if err := validation.CheckRead(request); err != nil {
		return Snapshot{}, newError(err, nil)
	}
	response, err := runCall(ctx, c, c.router.Read, request)
	if err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{Values: make([]ReadValue, len(keys)), Timestamp: response.Timestamp}
	for index, value := range response.Values {
		snapshot.Values[index] = ReadValue{
			Amount: value.Amount, Value: apipayload.GetBytes(value.Value), Group: int(value.Group),
		}
	}
	return snapshot, nil
}
