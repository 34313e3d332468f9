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
	isListed   map[readingKey]bool
	readings   []*programpb.Reading
	byteCount  int
}

type readingKey struct {
	subject, data string
	valueType     reflect.Type
}

func newReadingLog(task *programpb.Task) *readingLog {
	log := &readingLog{isRecorded: map[uint64]bool{}, isListed: map[readingKey]bool{}}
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
	key := readingKey{subject, string(recorded.Data), reflect.TypeOf(pointer)}
	if l.isListed[key] || !l.isRecorded[recorded.GetDigest()] {
		return
	}
	reading := &programpb.Reading{Subject: subject, Digest: recorded.GetDigest(), Failed: hasFailed}
	l.isListed[key], l.readings = true, append(l.readings, reading)
	if hasFailed || l.byteCount > maxReadingBytes {
		return
	}
	// A panic of the type's methods must not change the replay. It leaves GoFields empty, which is therefore set last.
	defer func() { _ = recover() }()
	reading.Value, _ = payload.Marshal(pointer)
	reading.IgnoredPaths, reading.ListsDiscardedPaths = recorded.ListIgnoredPaths(pointer), true
	reading.HasUnprobedPaths = recorded.HasUnprobedPaths(pointer)
	reading.GoFields = payload.MarshalGoFields(pointer)
	l.byteCount += reading.SizeVT()
}
