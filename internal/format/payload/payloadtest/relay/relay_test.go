package relay

import (
	"encoding/json"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestEveryPathOfReprisetestAgreesWithEncodingJSON(t *testing.T) {
	for seed := range uint64(100) {
		text, expected, expectedErr := payloadtest.NewSample(seed)
		c := reprisetest.New(t, Programs...)
		c.SetReplayCount(1)
		reprisetest.MockEndpoint(c, Echo, func(request payloadtest.Sample) (payloadtest.Sample, error) {
			return request, nil
		})
		_, err := c.TryStart("json", "store", json.RawMessage(text))
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("seed %d: the start with %s has the error %v, expected %v", seed, text, err, expectedErr)
		}
		if err != nil {
			continue
		}
		c.Start("go", "store", expected)
		for _, id := range []string{"json", "go"} {
			reprisetest.Send(c, FromClient.Key(id), expected)
			var report Report
			testkit.RequireNoError(t, c.GetTransaction(id+ReportSuffix).RequireCommit(nil).DecodeResult(&report))
			if err := report.CheckValues(expected); err != nil {
				t.Fatalf("seed %d from %s: %v", seed, id, err)
			}
			if stored, _ := reprisetest.GetMapValue(c, Stored, id); FormatSample(stored) != FormatSample(expected) {
				t.Fatalf("seed %d from %s: the map has %s, expected %s", seed, id, FormatSample(stored), text)
			}
		}
	}
}
