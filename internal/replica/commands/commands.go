// Package commands converts a client's validated write to its log command. A cluster and reprisetest both use it, so that
// a field cannot take effect in only one of them.
package commands

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
)

// FillStart sets the fields of start that source determines.
func FillStart(start *enginepb.Start, source *request.Write) {
	start.Id, start.Program, start.Duration = source.ID, source.Name, source.DurationMs*1000
	start.Input = source.EncodePayload()
	start.StartDigest = deduplication.HashStart(start.Program, start.Input)
	start.Annotations = annotations.EncodeLabels(annotations.SortLabels(source.Attributes))
}

// FillMessage sets the fields of message and of its Content that source determines. digest is the storage of Digest.
func FillMessage(message *enginepb.Message, digest *[16]byte, source *request.Write) {
	message.Ttl, message.Consumers = source.DurationMs*1000, source.Consumers
	content := message.Content
	content.Address, content.Id, content.Sender = source.NewAddress(), source.ID, source.Sender
	content.Payload, content.HasRecipient = source.EncodePayload(), source.Recipient != ""
	if len(source.Attributes) > 0 {
		for _, name := range slices.Sorted(maps.Keys(source.Attributes)) {
			content.Attributes = append(content.Attributes, &programpb.Attribute{Name: name, Value: source.Attributes[name]})
		}
	}
	*digest = deduplication.HashMessageID(content)
	message.Digest, message.ContentDigest = digest[:], deduplication.HashMessage(message)
}
