package server

import (
	"encoding/json"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/payload"
	"github.com/gendry-freight/reprise/internal/routing"
)

func FuzzJSONCodec(f *testing.F) {
	f.Add([]byte(`{"starts":[{"id":"c","program":"p","input":{"a":[1,-2.5,null]},"deadline_ms":5}],"cancellations":[{"id":"c"}]}`))
	f.Add([]byte(`{"sends":[{"id":"m","name":"n","key":"k","attributes":{"a":"b"},"consumers":"2","payload":true}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		request := new(reprisev1.SubmitRequest)
		if (jsonCodec{}).Unmarshal(text, request) != nil {
			return
		}
		for _, start := range request.Starts {
			if err := payload.Validate(start.GetInput().GetCbor()); err != nil {
				t.Fatal(err)
			}
			encoded, err := jsonCodec{}.Marshal(&reprisev1.Transaction{Id: start.Id, Result: start.Input})
			var decoded struct{ ID string }
			if err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded.ID != start.Id {
				t.Fatalf("got %s, %v", encoded, err)
			}
		}
	})
}

func FuzzProtoCodec(f *testing.F) {
	seed, _ := (&reprisev1.SubmitRequest{
		Starts: []*reprisev1.StartRequest{{Id: "c", Program: "p", Input: &reprisev1.Payload{Cbor: []byte{0x81, 1}}}},
		Sends:  []*reprisev1.MessageRequest{{Id: "m", Name: "n", Key: []string{"k"}, Attributes: map[string]string{"a": "b"}}},
	}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := new(reprisev1.SubmitRequest)
		if (protoCodec{}).Unmarshal(data, request) != nil {
			return
		}
		for _, write := range appendWrites(appendWrites(nil, routing.Start, request.Starts), routing.Send, request.Sends) {
			if group, err := write.Route(3); err == nil && (group < 0 || group >= 3) {
				t.Fatalf("got group %d", group)
			}
		}
	})
}
