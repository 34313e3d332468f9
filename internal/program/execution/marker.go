package execution

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// minMarkerTag is the least first byte of an encoded marker. An answer begins with its operation or its kind.
const minMarkerTag = 15*wire.TagStride + wire.BytesTag

// visitMarkers decodes no answer of record.
func visitMarkers(record []byte, visit func(*programpb.Choice)) {
	for len(record) > 0 {
		encoded, rest, err := protocol.CutElement(record)
		if err != nil {
			return // takeChoice reports it.
		}
		record = rest
		if len(encoded) == 0 || encoded[0] < minMarkerTag {
			continue
		}
		var marker programpb.Choice
		if marker.UnmarshalVTUnsafe(encoded) != nil {
			return
		}
		visit(&marker)
	}
}

// applyMarker precedes the delivery of the record, because a marker can follow the choice that it concerns.
func (e *Execution) applyMarker(marker *programpb.Choice) {
	e.rejections.addMarker(marker)
	if marker.SkippedPatch != "" {
		e.patches.setResult(marker.SkippedPatch, false)
	}
	if marker.StageStart != nil {
		e.beginStage(marker.StageStart)
	}
}
