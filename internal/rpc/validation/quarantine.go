package validation

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// ParseQuarantineRelease returns the command for request.
func ParseQuarantineRelease(request *reprisev1.EndQuarantineRequest) (*enginepb.QuarantineRelease, *reprisev1.Error) {
	release := &enginepb.QuarantineRelease{Amount: request.GetAmount(), KeepsValue: request.Keep, TransactionId: request.TransactionId}
	key, decisionCount := request.Key, 0
	for _, isSet := range []bool{request.Amount != nil, request.Value != nil, request.Delete, request.Keep} {
		if isSet {
			decisionCount++
		}
	}
	switch isCounter := key.GetCounter() != ""; {
	case key == nil && decisionCount == 0:
		return release, CheckID(request.TransactionId)
	case key == nil || request.TransactionId != "":
		return nil, NewError("key", "expected either a key with its value, or only a transaction_id")
	case isCounter == (key.Map != ""):
		return nil, NewError("key", "exactly one of counter and map must be set")
	case isCounter && (decisionCount != 1 || request.Value != nil || request.Delete):
		return nil, NewError("key", "a counter needs exactly one of amount and keep")
	case !isCounter && (decisionCount != 1 || request.Amount != nil):
		return nil, NewError("key", "a map entry needs exactly one of value, delete and keep")
	case release.Amount < 0:
		return nil, NewError("amount", "it is %d, expected at least 0", release.Amount)
	case isCounter:
		release.Address = keyspace.NewAddress(keyspace.Counter, key.Counter, key.Key)
		return release, nil
	}
	release.Address = keyspace.NewAddress(keyspace.Map, key.Map, key.Key)
	if request.Value == nil {
		return release, nil
	}
	if len(request.Value.Cbor) == 0 {
		return nil, NewError("value", "must not be empty")
	}
	release.Value = apipayload.GetBytes(request.Value)
	return release, checkPayload("value", apipayload.GetParts(request.Value))
}
