package peers

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

type packetRecorder struct {
	platform.Stage
	packets []*peerpb.Packet
}

func (r *packetRecorder) Send(_ platform.NodeID, _ platform.Channel, payload []byte) {
	var frame peerpb.Frame
	if err := frame.UnmarshalVT(payload); err != nil {
		panic(err)
	}
	r.packets = append(r.packets, frame.Packet)
}

func TestAssemblerReturnsOnlyFramesThatWereSent(t *testing.T) {
	source, relay, recorder := platform.NodeID{}, platform.NodeID{Slot: 1}, &packetRecorder{}
	frames := [][]byte{bytes.Repeat([]byte("a"), 3*maxFragmentBytes), bytes.Repeat([]byte("b"), 2*maxFragmentBytes+1)}
	for _, frame := range frames {
		New(source, 2, recorder, nil).sendFragments(relay, platform.NodeID{Group: 1}, frame)
	}
	for _, test := range []struct {
		packetIndexes []int
		expected      [][]byte
	}{
		{[]int{0, 1, 2, 3, 4, 5}, frames},
		{[]int{0, 0, 1, 1, 2, 2, 3, 4, 5}, frames},
		{[]int{0, 1, 3, 4, 5}, frames[1:]},
		{[]int{0, 2, 1, 3, 4, 5}, frames[1:]},
		{[]int{0, 4, 5}, nil},
	} {
		assembler := newFrameAssembler()
		var actual [][]byte
		for _, index := range test.packetIndexes {
			if frame := assembler.addFragment(source, relay, recorder.packets[index]); frame != nil {
				actual = append(actual, frame)
			}
		}
		if !slices.EqualFunc(actual, test.expected, bytes.Equal) {
			t.Errorf("packets %v yield the frames %.4q, expected %.4q", test.packetIndexes, actual, test.expected)
		}
	}
}
