package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
)

func TestFullMessageBufferAdmitsPublicationForWaiterInOtherGroup(t *testing.T) {
	writes := []request.Write{
		{Kind: request.Publication, ID: "m", Name: "subscribed", Key: []string{"key"}},
		{Kind: request.Publication, ID: "m", Name: "unsubscribed", Key: []string{"key"}},
	}
	address := writes[0].NewAddress()
	owner := keyspace.GetOwner(address, 2)
	subscription := wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{{
		Kind:  enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE,
		Topic: &enginepb.TopicMessage{Generation: 1, Content: &enginepb.MessageContent{Address: address}},
	}}})
	state := engine.New(owner, 2)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Topics: []string{"subscribed", "unsubscribed"}}
	state.Apply(&enginepb.Entry{
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
		Chunks:            []*enginepb.Chunk{{Group: uint32(1 - owner), Sequence: 1, Content: subscription}},
	})
	getRefusal := func(index int, overload overloadStatus) *request.Error {
		f := submitWrites(state, overload, writes[index:index+1])
		if f.results == nil {
			f.completeChecks(history.Receipt{}, nil, "")
		}
		if !f.proposals.isEmpty() {
			return nil
		}
		return f.results[0].Error
	}

	full := overloadStatus{messageWithoutWaiter: &request.Error{Code: request.Overloaded}}
	for index, expected := range []*request.Error{nil, full.messageWithoutWaiter} {
		if refusal := getRefusal(index, full); refusal != expected {
			t.Errorf("the publication on %q has the refusal %v, expected %v",
				writes[index].Name, refusal, expected)
		}
	}

	for bufferedMiB, isRefused := range map[int]bool{2047: false, 2048: true} {
		full.messageWithoutWaiter, full.message = newLoadMeter(loadConfig{memory: NewMemoryLimits(0)}).checkMessageBuffer(bufferedMiB << 20)
		refusal := getRefusal(0, full)
		if (refusal != nil) != isRefused {
			t.Errorf("at %d MiB the subscribed key has the refusal %v, expected one: %t", bufferedMiB, refusal, isRefused)
		}
	}
}
