package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func FuzzReadHello(f *testing.F) {
	self := platform.NodeID{Group: 1, Slot: 4}
	for generation := range int64(2) {
		var seed bytes.Buffer
		testkit.RequireNoError(f, writeHello(&seed, hello{clusterID: "c", groupCount: 2, to: self, isBulk: true, address: "a:1", generation: generation}))
		f.Add(seed.Bytes())
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		remote, err := readHello(bytes.NewReader(stream))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		testkit.RequireNoError(t, writeHello(&encoded, remote))
		if decoded, err := readHello(&encoded); err != nil || decoded != remote || encoded.Len() > 0 {
			t.Fatalf("hello %+v was decoded again as %+v, %v", remote, decoded, err)
		}
		// An accepted peer is an index into Transport.links.
		local := hello{clusterID: "c", groupCount: 2, from: self, to: remote.from, isBulk: remote.isBulk}
		if peer := remote.from; local.checkCounterpart(remote, local.groupCount) == nil && (peer == self || uint(peer.Group) >= 2 || uint(peer.Slot) >= platform.GroupSize) {
			t.Fatalf("peer %v was accepted", peer)
		}
	})
}

func FuzzReadFrames(f *testing.F) {
	encodeFrame := func(m message) []byte { return append(appendFrameHeader(nil, m), m.payload...) }
	f.Add(slices.Concat(encodeFrame(message{payload: []byte("abc")}), encodeFrame(message{channel: platform.ChannelCount - 1})))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var encoded []byte
		for reader, header := bytes.NewReader(stream), make([]byte, frameHeaderBytes); ; {
			received, err := readFrame(reader, header, func(platform.Channel) {})
			if err != nil {
				return
			}
			encoded = append(encoded, encodeFrame(received)...)
			if received.channel >= platform.ChannelCount || !bytes.HasPrefix(stream, encoded) {
				t.Fatalf("the frames encode as %x, expected a prefix of %x", encoded, stream)
			}
		}
	})
}
