package execution

import (
	"reflect"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// maxReadingBytes bounds the readings of one replay. Further ones have no content, which refuses the migration.
const maxReadingBytes = 8 << 20

// readingLog collects how the replay of a migration decodes the recorded values.
type readingLog struct {
	// isRecorded has the digests of the input and of the record's values. It leaves out the program's own writes.
	isRecorded map[uint64]bool
	decodings  map[readingKey]decodings
	readings   []*programpb.Reading
	types      payload.TypeTable
	byteCount  int
}

type readingKey struct {
	subject string
	digest  uint64
}

// decodings counts the decodings of one value, and describes the last.
type decodings struct {
	count     uint32
	data      string
	valueType reflect.Type
}

func newReadingLog(task *programpb.Task) *readingLog {
	log := &readingLog{isRecorded: map[uint64]bool{}, decodings: map[readingKey]decodings{}}
	for _, recorded := range protocol.ListValues(task) {
		log.isRecorded[recorded.GetDigest()] = true
	}
	return log
}

// ValueKind says where a program has got a value from. With the name of the source, it is a phrase for operators.
type ValueKind string

// The kinds of recorded values.
const (
	inputValue   ValueKind = "the input"
	MessageValue ValueKind = "a message on "
	MapValue     ValueKind = "a value of the map "
	ReplyValue   ValueKind = "a reply of "
)

// RecordReading notes that data has decoded to value, or has failed with err. It does nothing except in the replay of
// a migration. name is that of the channel, topic, map or endpoint.
func RecordReading[T any](e *Execution, kind ValueKind, name string, data []byte, value T, err error) {
	if e.readingLog != nil {
		recorded := payload.Recorded{Data: data, IsReply: kind == ReplyValue}
		e.readingLog.addReading(string(kind)+name, recorded, new(value), err != nil)
	}
}

func (l *readingLog) addReading(subject string, recorded payload.Recorded, pointer any, hasFailed bool) {
	key := readingKey{subject, recorded.GetDigest()}
	if !l.isRecorded[key.digest] {
		return
	}
	previous := l.decodings[key]
	current := decodings{previous.count + 1, string(recorded.Data), reflect.TypeOf(pointer)}
	l.decodings[key] = current
	if current.data == previous.data && current.valueType == previous.valueType {
		return
	}
	reading := &programpb.Reading{Subject: subject, Digest: key.digest, Failed: hasFailed, DecodingIndex: previous.count}
	if !hasFailed && l.byteCount <= maxReadingBytes {
		reading.GoFields = payload.MarshalGoFields(pointer)
	}
	if knownCount := len(l.types.Types); reading.GoFields != nil {
		reading.GoType = l.types.AddValue(reflect.ValueOf(pointer))
		l.byteCount += (&programpb.Step{GoTypes: l.types.Types[knownCount:]}).SizeVT()
	}
	l.readings = append(l.readings, reading)
	l.byteCount += reading.SizeVT()
}
