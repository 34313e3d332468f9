package attestation

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

func TestFailedFetchReplayContinuesOnShorterPrefix(t *testing.T) {
	var record []byte
	for id := range uint32(4) {
		record = protocol.AppendElement(record, &programpb.Choice{Operation: id + 1})
	}
	replay, offsets := &fetchReplay{}, listChoiceOffsets(record)
	for _, expected := range [][]int{offsets, offsets[:2], offsets[:1], nil} {
		replay.narrowSearch(record, &programpb.Step{}, true)
		if !slices.Equal(replay.prefixLengths, expected) {
			t.Fatalf("prefixLengths is %v, expected %v", replay.prefixLengths, expected)
		}
	}
}
