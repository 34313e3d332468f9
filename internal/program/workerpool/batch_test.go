package workerpool

import (
	"bytes"
	"encoding/binary"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// FuzzDecodeResults compares the node's reading of a worker's frame with the generated decoder.
func FuzzDecodeResults(f *testing.F) {
	frame := protocol.BeginFrame(nil, protocol.KindResults)
	frame = protocol.AppendElement(frame, &programpb.TaskResult{Step: []byte{1, 2}})
	f.Add(protocol.FinishFrame(protocol.AppendElement(frame, &programpb.TaskResult{Rejection: "r"})))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if len(stream) >= protocol.HeaderBytes {
			if size := binary.LittleEndian.Uint32(stream); size > protocol.PipeBytes && size <= protocol.MaxBodyBytes {
				return // The allocation of a large body would slow the fuzzer down.
			}
		}
		_, body, err := protocol.ReadFrame(bytes.NewReader(stream), nil)
		if err != nil {
			return
		}
		results, err := decodeResults(body)
		if err != nil {
			return
		}
		var expected programpb.ResultBatch
		if err := expected.UnmarshalVT(body); err != nil || len(expected.Results) != len(results) {
			t.Fatalf("there are %d results, expected %d, %v", len(results), len(expected.Results), err)
		}
		for index := range results {
			if !proto.Equal(&results[index], expected.Results[index]) {
				t.Fatalf("result %d is {%v}, expected {%v}", index, &results[index], expected.Results[index])
			}
		}
	})
}
