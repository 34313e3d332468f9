package commands

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestEveryFieldOfAWriteReachesItsMessage(t *testing.T) {
	newMessage := func(source *request.Write) *enginepb.Message {
		message := &enginepb.Message{Content: &enginepb.MessageContent{}}
		FillMessage(message, new([16]byte), source)
		return message
	}
	complete := request.Write{
		ID: "proof", Name: "proofs", Payload: payload.Split([]byte{1}), DurationMs: 1, Sender: "carrier", Attributes: map[string]string{"leg": "1"},
		Recipient: "c-1", Key: []string{"c-1"}, Consumers: 2, Kind: request.Publication,
	}
	for field := range reflect.TypeFor[request.Write]().Fields() {
		incomplete := complete
		reflect.ValueOf(&incomplete).Elem().FieldByIndex(field.Index).SetZero()
		if proto.Equal(newMessage(&complete), newMessage(&incomplete)) {
			t.Errorf("the message does not depend on Write.%s", field.Name)
		}
	}
}
