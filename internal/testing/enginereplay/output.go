package enginereplay

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// entryOutput is what one entry has produced for clients and for other groups. It is valid until the next entry.
type entryOutput struct {
	// block is an encoded historypb.Block, or nil.
	block   []byte
	chunks  []sentChunk
	changes []engine.Change
}

type sentChunk struct {
	group   int
	content []byte
}

// formatChanges omits the previous values, which an entry may lack.
func (o *entryOutput) formatChanges() (text []byte) {
	for _, c := range o.changes {
		text = fmt.Appendf(text, "change of %q at %d: delta=%d value=%q writer=%q\n", c.Address, c.Timestamp, c.Delta, c.Value, c.WriterID)
	}
	return text
}

func (o *entryOutput) computeHash() uint64 {
	hash := xxh3.HashSeed(o.formatChanges(), xxh3.Hash(o.block))
	for _, chunk := range o.chunks {
		hash = xxh3.HashSeed(chunk.content, hash+uint64(chunk.group))
	}
	return hash
}

// formatText has one line for each field, so that the first line in which two outputs differ names the cause.
func (o *entryOutput) formatText() string {
	var text strings.Builder
	addMessage := func(title string, encoded []byte, message proto.Message) {
		if err := proto.Unmarshal(encoded, message); err != nil {
			fmt.Fprintf(&text, "%s: %v: %q\n", title, err, encoded)
		}
		// The spaces of prototext vary between executables.
		for line := range strings.Lines(prototext.Format(message)) {
			fmt.Fprintf(&text, "%s: %s\n", title, strings.Join(strings.Fields(line), " "))
		}
	}
	// The audits come first, because a block has them and their hash only as bytes.
	var block historypb.Block
	if block.UnmarshalVT(o.block) == nil {
		for index, audit := range block.Audits {
			addMessage(fmt.Sprint("audit ", index), audit, &historypb.Audit{})
		}
	}
	addMessage("block", o.block, &historypb.Block{})
	for _, chunk := range o.chunks {
		addMessage(fmt.Sprint("chunk to group ", chunk.group), chunk.content, &enginepb.ChunkContent{})
	}
	return text.String() + string(o.formatChanges())
}
