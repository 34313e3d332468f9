package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func submitJSONProof(t *testing.T, protocolVersion uint32, text string) *admissionFixture {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Channels: []string{"proofs"}, ProtocolVersion: protocolVersion}
	state.Apply(&enginepb.Entry{
		FormatVersion:     formatversion.Latest,
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
	})
	data, err := payload.FromJSON([]byte(text))
	testkit.RequireNoError(t, err)
	return submitWrites(state, overloadStatus{}, []request.Write{{Kind: request.Send, ID: "proof", Name: "proofs", Payload: payload.Split(data)}})
}

func TestRebuildDecodesMessageThatProtocol1HasValidated(t *testing.T) {
	getLoggedPayload := func(protocolVersion uint32, text string) []byte {
		f := submitJSONProof(t, protocolVersion, text)
		f.completeChecks(history.Receipt{}, nil, "")
		return takeEntries(f.proposals)[0].Messages[0].Content.Payload
	}
	var proof struct{ Count int }
	if err := payload.Unmarshal(getLoggedPayload(1, `{"Count":2.0}`), &proof); err != nil || proof.Count != 2 {
		t.Errorf("the count is %d with the error %v, expected 2", proof.Count, err)
	}
	for text, protocolVersion := range map[string]uint32{`{"Count":2.0}`: 2, `{"Price":0.12345678901234567890123}`: 1} {
		if logged, _ := payload.ToJSON(getLoggedPayload(protocolVersion, text)); string(logged) != text {
			t.Errorf("the logged payload is %s, expected %s", logged, text)
		}
	}
}

// A receipt of format version 2 has no content digest.
func TestMessageIDWithoutDigestIsRefused(t *testing.T) {
	f := submitJSONProof(t, 2, `"other content"`)
	f.completeChecks(history.Receipt{Exists: true}, nil, "")
	if result := f.results[0]; result.Error.GetCode() != request.AlreadyUsed {
		t.Errorf("the message has the result %+v, expected already_used", result)
	}
}
