package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestFullMessageBufferAdmitsPublicationForWaiterInOtherGroup(t *testing.T) {
	writes := NewRequest([]request.Write{
		{Kind: request.Publication, ID: "m", Name: "subscribed", Key: []string{"key"}},
		{Kind: request.Publication, ID: "m", Name: "unsubscribed", Key: []string{"key"}},
	}).writes
	address := writes[0].message.Content.Address
	owner := keyspace.GetOwner(address, 2)
	subscription := wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{{
		Kind:  enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE,
		Topic: &enginepb.TopicMessage{Generation: 1, Content: &enginepb.MessageContent{Address: address}},
	}}})
	state := engine.New(owner, 2)
	state.Apply(&enginepb.Entry{Chunks: []*enginepb.Chunk{{Group: uint32(1 - owner), Sequence: 1, Content: subscription}}})

	a := newAdmission(admissionConfig{state: state})
	full := overloadStatus{messageWithoutWaiter: &request.Error{Code: request.Overloaded}}
	for index, expected := range []*request.Error{nil, full.messageWithoutWaiter} {
		if refusal := a.checkLoad(&writes[index], &full); refusal != expected {
			t.Errorf("the publication on %q has the refusal %v, expected %v",
				writes[index].source.Name, refusal, expected)
		}
	}

	for bufferedMiB, isRefused := range map[int]bool{2047: false, 2048: true} {
		full.messageWithoutWaiter, full.message = newLoadMeter(loadConfig{}).checkMessageBuffer(bufferedMiB << 20)
		refusal := a.checkLoad(&writes[0], &full)
		if (refusal != nil) != isRefused {
			t.Errorf("at %d MiB the subscribed key has the refusal %v, expected one: %t", bufferedMiB, refusal, isRefused)
		}
	}
}
