package replicaapi

import (
	"cmp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// ReadSnapshot is the Handler of Read.
func ReadSnapshot(r *replica.Replica, query *reprisev1.ReadRequest, done Callback[*reprisev1.ReadResponse]) {
	r.Reads.ReadSnapshot(ListReadAddresses(query), convertAnswer(done, func(snapshot *read.Snapshot) *reprisev1.ReadResponse {
		return NewReadResponse(query, snapshot)
	}))
}

// ListReadAddresses returns the address of each key of query. A node calls it off the stage, like NewReadResponse.
func ListReadAddresses(query *reprisev1.ReadRequest) [][]byte {
	addresses := make([][]byte, len(query.Keys))
	for i, key := range query.Keys {
		if key.Map != "" {
			addresses[i] = keyspace.NewAddress(keyspace.Map, key.Map, key.Key)
		} else {
			addresses[i] = keyspace.NewAddress(keyspace.Counter, key.Counter, key.Key)
		}
	}
	return addresses
}

// NewReadResponse converts the answer to query.
func NewReadResponse(query *reprisev1.ReadRequest, snapshot *read.Snapshot) *reprisev1.ReadResponse {
	values := make([]*reprisev1.ReadValue, len(snapshot.Values))
	for i, value := range snapshot.Values {
		values[i] = &reprisev1.ReadValue{Group: uint32(value.Group)}
		if query.Keys[i].Map != "" {
			values[i].Value = apipayload.New(value.Stored)
		} else {
			values[i].Amount = engine.DecodeCounter(value.Stored)
		}
	}
	return &reprisev1.ReadResponse{Values: values, Timestamp: snapshot.Timestamp}
}

// FindName is the Handler of FindName.
func FindName(r *replica.Replica, query *reprisev1.FindNameRequest, done Callback[bool]) {
	r.Reads.FindName(cmp.Or(query.Counter, query.Map), query.Counter == "", ConvertError(done))
}
