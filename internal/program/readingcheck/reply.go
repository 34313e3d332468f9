package readingcheck

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The SDKs of worker protocol 2 that predate TASK_KIND_VALIDATE_REPLY report each decoded value, encoded again, in a field
// that Reading now reserves. It has every member that the reply type requires, and a number where that has made one of null.
const (
	stepReadingsTag = 12*wire.TagStride + wire.BytesTag
	readingValueTag = 4*wire.TagStride + wire.BytesTag
)

// CheckReplayedReply returns why such an SDK gives its program no exact result for reply. encodedStep is from a replay
// of a record that ends with reply.
func CheckReplayedReply(reply *programpb.Choice, encodedStep []byte) error {
	digest := payload.Recorded{Data: reply.Value, IsReply: true}.GetDigest()
	for readings := wire.NewReader(encodedStep); readings.Next(); {
		var reading programpb.Reading
		if readings.Tag != stepReadingsTag || reading.UnmarshalVTUnsafe(readings.Bytes) != nil || reading.Digest != digest {
			continue
		}
		if reading.Failed {
			return errors.New("the body does not match the reply type")
		}
		for fields := wire.NewReader(readings.Bytes); fields.Next(); {
			if fields.Tag != readingValueTag {
				continue
			}
			if err := compareReply(reply, fields.Bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareReply accepts a reply unless both its body and encodedValue have a JSON form, as with the reply type struct{}.
func compareReply(reply *programpb.Choice, encodedValue []byte) error {
	var sent, decoded any
	text, err := payload.ToJSON(encodedValue)
	if err != nil || json.Unmarshal(text, &decoded) != nil || json.Unmarshal(reply.Value, &sent) != nil {
		return nil
	}
	if members, isObject := decoded.(map[string]any); isObject && reply.Number == httpstatus.Accepted {
		for _, name := range slices.Sorted(maps.Keys(members)) {
			if _, exists := findMember(sent, name); !exists && members[name] != nil {
				return payload.WithField(errors.New("it is missing"), name)
			}
		}
	}
	return checkNullNumbers(sent, decoded)
}

// findMember matches name as encoding/json does. It finds nothing unless value is an object.
func findMember(value any, name string) (member any, exists bool) {
	members, _ := value.(map[string]any)
	if member, exists := members[name]; exists {
		return member, true
	}
	for _, other := range slices.Sorted(maps.Keys(members)) {
		if strings.EqualFold(name, other) {
			return members[other], true
		}
	}
	return nil, false
}

func checkNullNumbers(sent, decoded any) error {
	switch decoded := decoded.(type) {
	case float64:
		if sent == nil {
			return errors.New("null is not a number")
		}
	case []any:
		elements, _ := sent.([]any)
		for index := range min(len(elements), len(decoded)) {
			if err := checkNullNumbers(elements[index], decoded[index]); err != nil {
				return payload.WithIndex(err, index)
			}
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(decoded)) {
			if member, exists := findMember(sent, name); exists {
				if err := checkNullNumbers(member, decoded[name]); err != nil {
					return payload.WithField(err, name)
				}
			}
		}
	}
	return nil
}
