package readingcheck

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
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
	text, err := payload.ToJSON(encodedValue)
	decoded, isDecodedValid := parseJSON(text)
	sent, isSentValid := parseJSON(reply.Value)
	if err != nil || !isDecodedValid || !isSentValid {
		return nil
	}
	return compareValues(sent, decoded, reply.Number == httpstatus.Accepted)
}

func parseJSON(text []byte) (value any, isValid bool) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&value)
	return value, err == nil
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

// compareValues returns an error if null has become a number. With requiresMembers, sent must also have each member of decoded that is not null.
func compareValues(sent, decoded any, requiresMembers bool) error {
	switch decoded := decoded.(type) {
	case json.Number:
		if sent == nil {
			return errors.New("null is not a number")
		}
	case string: // The tag option "string" and decimal types write a number as text.
		if _, err := strconv.ParseFloat(decoded, 64); err == nil {
			return compareValues(sent, json.Number(decoded), requiresMembers)
		}
	case []any:
		elements, _ := sent.([]any)
		for index := range min(len(elements), len(decoded)) {
			if err := compareValues(elements[index], decoded[index], requiresMembers); err != nil {
				return payload.WithIndex(err, index)
			}
		}
	case map[string]any:
		return compareMembers(sent, decoded, requiresMembers)
	}
	return nil
}

func compareMembers(sent any, decoded map[string]any, requiresMembers bool) error {
	if _, isObject := sent.(map[string]any); !isObject && sent != nil {
		return nil // The type decodes another form than it encodes.
	}
	for _, name := range slices.Sorted(maps.Keys(decoded)) {
		var err error
		if member, exists := findMember(sent, name); exists {
			err = compareValues(member, decoded[name], requiresMembers)
		} else if requiresMembers && decoded[name] != nil {
			err = errors.New("it is missing")
		}
		if err != nil {
			return payload.WithField(err, name)
		}
	}
	return nil
}
