package leader

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// messageDigest identifies a message by its address, sender and ID.
type messageDigest = [16]byte

// Request is a client's batch of writes. It is used once.
type Request struct {
	number   uint64
	writes   []write
	response *reprisev1.SubmitResponse
	// unfinishedCount counts the unfinished writes, plus one while they are being admitted.
	unfinishedCount int
	done            func(*reprisev1.SubmitResponse)
}

// write is a start, a message or a cancellation in flight into the log.
type write struct {
	// request and result are nil for a start that a program requests, which has one of the two sequences.
	request                          *Request
	result                           *reprisev1.WriteResult
	checkSequence, scheduledSequence uint64

	// Exactly one of start, message and cancelledID is set.
	start       *enginepb.Start
	message     *enginepb.Message
	cancelledID string
	// payload is the input or the message payload as the client sent it.
	payload *reprisev1.Payload

	// The remaining properties of a message.
	name          string
	validation    programpb.TaskKind
	digest        messageDigest
	contentDigest uint64
	prediction    *stepRun

	// checkCount is the number of look-ups and tasks that the write still waits for.
	checkCount int
	// needsAudit is set while a conflict would rest on a copy of the original that no peer has confirmed.
	needsAudit bool
	// byteCount is the size at admission.
	byteCount int
	// ownsID is set while admission lists the write under its ID.
	ownsID, isDuplicate, isFinished bool
	// refusal may be retried. rejection is final, unless the write turns out to be a duplicate.
	refusal, rejection *reprisev1.Error
	// original is set once the ID is known to be taken. conflict is final, and set if the write differs from
	// original or from the reservation of its ID.
	original *original
	conflict *reprisev1.Error
	proposal *proposal
	// successors have the same ID and wait for this write's result.
	successors []*write
}

// NewRequest prepares validated writes for Submit. It may run on any goroutine, which relieves the loop.
func NewRequest(submitted *reprisev1.SubmitRequest) *Request {
	count := len(submitted.Starts) + len(submitted.Sends) + len(submitted.Publications) + len(submitted.Cancellations)
	r := &Request{writes: make([]write, 0, count), unfinishedCount: count + 1}
	starts, steps := make([]enginepb.Start, len(submitted.Starts)), make([]enginepb.Step, len(submitted.Starts))
	for i, source := range submitted.Starts {
		start := &starts[i]
		start.Id, start.Program, start.Duration = source.Id, source.Program, source.DeadlineMs*1000
		start.Step = &steps[i]
		r.writes = append(r.writes, write{start: start, payload: source.Input})
	}
	for _, send := range submitted.Sends {
		r.writes = append(r.writes, newMessageWrite(send, keyspace.Channel, programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE))
	}
	for _, publication := range submitted.Publications {
		r.writes = append(r.writes, newMessageWrite(publication, keyspace.Topic, programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION))
	}
	for _, cancellation := range submitted.Cancellations {
		r.writes = append(r.writes, write{cancelledID: cancellation.Id})
	}

	storage, results := make([]reprisev1.WriteResult, count), make([]*reprisev1.WriteResult, count)
	for i := range r.writes {
		w := &r.writes[i]
		w.request, w.result, results[i] = r, &storage[i], &storage[i]
		w.encodePayload(formatversion.Latest)
		if w.message != nil {
			w.message.Digest, w.contentDigest = w.digest[:], deduplication.HashMessage(w.message)
		}
	}
	takeResults := func(resultCount int) []*reprisev1.WriteResult {
		taken := results[:resultCount:resultCount]
		results = results[resultCount:]
		return taken
	}
	r.response = &reprisev1.SubmitResponse{
		Starts:        takeResults(len(submitted.Starts)),
		Sends:         takeResults(len(submitted.Sends)),
		Publications:  takeResults(len(submitted.Publications)),
		Cancellations: takeResults(len(submitted.Cancellations)),
	}
	return r
}

func newMessageWrite(message *reprisev1.MessageRequest, kind keyspace.Kind, validation programpb.TaskKind) write {
	content := &enginepb.MessageContent{
		Address: keyspace.NewAddress(kind, message.Name, message.Key...),
		Id:      message.Id,
		Sender:  message.Sender,
	}
	if len(message.Attributes) > 0 {
		for _, name := range slices.Sorted(maps.Keys(message.Attributes)) {
			content.Attributes = append(content.Attributes, &programpb.Attribute{Name: name, Value: message.Attributes[name]})
		}
	}
	return write{
		message:    &enginepb.Message{Content: content, Ttl: message.TtlMs * 1000, Consumers: message.Consumers},
		payload:    message.Payload,
		name:       message.Name,
		validation: validation,
		digest:     hashMessageID(content),
	}
}

// hashMessageID is cryptographic, so that no sender can make another's message look like a duplicate.
func hashMessageID(content *enginepb.MessageContent) messageDigest {
	var storage [256]byte
	buffer := append(binary.AppendUvarint(storage[:0], uint64(len(content.Address))), content.Address...)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(content.Sender))), content.Sender...)
	hash := sha256.Sum256(append(buffer, content.Id...))
	return messageDigest(hash[:])
}

// encodePayload sets the payload in the form that the log has under formatVersion.
func (w *write) encodePayload(formatVersion uint32) {
	if w.start != nil {
		w.start.Input = apipayload.GetLogBytes(w.payload, formatVersion)
	} else if w.message != nil {
		w.message.Content.Payload = apipayload.GetLogBytes(w.payload, formatVersion)
	}
}

func (w *write) getTransactionID() string {
	if w.start != nil {
		return w.start.Id
	}
	return w.cancelledID
}

func (w *write) getObjectKind() string {
	if w.validation == programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION {
		return "topic"
	}
	return "channel"
}

// String describes the write in a failed assertion.
func (w *write) String() string {
	return fmt.Sprintf("the write of ID %q (checkCount %d, isFinished %t)",
		w.getTransactionID()+w.message.GetContent().GetId(), w.checkCount, w.isFinished)
}

func (w *write) countBytes() int {
	if w.message != nil {
		return w.message.SizeVT()
	}
	return len(w.getTransactionID()) + len(w.start.GetInput())
}

func (w *write) addSuccessor(successor *write) { w.successors = append(w.successors, successor) }

func (w *write) rejectArgument(format string, arguments ...any) {
	w.rejection = reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

func (w *write) setResult() {
	switch {
	case w.conflict != nil:
		w.result.Error = w.conflict
	case w.isDuplicate:
		w.result.Duplicate, w.result.Expired = true, w.start != nil && w.original.isExpired
	case w.refusal != nil:
		w.result.Error = w.refusal
	default:
		w.result.Error = w.rejection
	}
}
