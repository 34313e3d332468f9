package rpc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/planetscale/vtprotobuf/protohelpers"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// WriteBatch has the protobuf encoding of a reprisev1.SubmitRequest, whose field number is 1 + the kind of a write.
// It passes one write at a time through the generated code, so it allocates no message per write.
type WriteBatch []request.Write

// GetWriteSize returns the number of bytes that write adds to an encoded WriteBatch.
func GetWriteSize(write *request.Write) int {
	const tagBytes = 1
	content := fillPayload(new(reprisev1.Payload), write)
	if write.IsMessage() {
		return tagBytes + protowire.SizeBytes(fillMessage(&reprisev1.MessageRequest{Payload: content}, write).SizeVT())
	}
	if write.Kind.IsAbort() {
		return tagBytes + protowire.SizeBytes(newCancelRequest(write).SizeVT())
	}
	return tagBytes + protowire.SizeBytes(fillStart(&reprisev1.StartRequest{Input: content}, write).SizeVT())
}

// SizeVT returns the length of the encoding.
func (b WriteBatch) SizeVT() (size int) {
	for index := range b {
		size += GetWriteSize(&b[index])
	}
	return size
}

// MarshalToSizedBufferVT encodes the writes, in their order, at the end of buffer. It returns the encoding's length.
func (b WriteBatch) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	offset := len(buffer)
	for index := len(b) - 1; index >= 0; index-- {
		size, err := marshalWrite(buffer[:offset], &b[index])
		if err != nil {
			return 0, err
		}
		offset = protohelpers.EncodeVarint(buffer, offset-size, uint64(size))
		tag := protowire.EncodeTag(protowire.Number(b[index].Kind)+1, protowire.BytesType)
		offset = protohelpers.EncodeVarint(buffer, offset, tag)
	}
	return len(buffer) - offset, nil
}

func marshalWrite(buffer []byte, write *request.Write) (int, error) {
	content := fillPayload(new(reprisev1.Payload), write)
	if write.IsMessage() {
		return fillMessage(&reprisev1.MessageRequest{Payload: content}, write).MarshalToSizedBufferVT(buffer)
	}
	if write.Kind.IsAbort() {
		return newCancelRequest(write).MarshalToSizedBufferVT(buffer)
	}
	return fillStart(&reprisev1.StartRequest{Input: content}, write).MarshalToSizedBufferVT(buffer)
}

// fillPayload stores the payload of write in content and returns content, or returns nil if write has no payload.
func fillPayload(content *reprisev1.Payload, write *request.Write) *reprisev1.Payload {
	if parts := &write.Payload; parts.Encoding == 0 && len(parts.CBOR) == 0 && len(parts.JSON) == 0 {
		return nil
	}
	apipayload.SetParts(content, write.Payload)
	return content
}

// fillStart and fillMessage leave the payload to the caller. A pointer that they stored would escape to the heap.
func fillStart(start *reprisev1.StartRequest, write *request.Write) *reprisev1.StartRequest {
	start.Id, start.Program, start.DeadlineMs, start.Labels = write.ID, write.Name, write.DurationMs, write.Attributes
	return start
}

func fillMessage(message *reprisev1.MessageRequest, write *request.Write) *reprisev1.MessageRequest {
	message.Id, message.Name, message.Key, message.Sender = write.ID, write.Name, write.Key, write.Sender
	message.Attributes, message.TtlMs, message.Consumers, message.Recipient = write.Attributes, write.DurationMs, write.Consumers, write.Recipient
	return message
}

func newCancelRequest(write *request.Write) *reprisev1.CancelRequest {
	return &reprisev1.CancelRequest{Id: write.ID, Subject: write.Sender}
}

// UnmarshalVT sets b to the writes in data, in the order of their kinds. Their strings and payloads alias one copy
// of data, so whoever keeps one for long must clone it.
func (b *WriteBatch) UnmarshalVT(data []byte) error {
	var counts, nextIndexes [writeKindCount]int
	err := visitWrites(data, func(kind request.WriteKind, _ []byte) error {
		counts[kind]++
		return nil
	})
	if err != nil {
		return err
	}
	writeCount := 0
	for kind, count := range counts {
		nextIndexes[kind], writeCount = writeCount, writeCount+count
	}
	*b = make(WriteBatch, writeCount)
	decoder := writeDecoder{freeKeyParts: make([]string, 0, counts[request.Send]+2*counts[request.Publication])}
	return visitWrites(bytes.Clone(data), func(kind request.WriteKind, encoded []byte) error {
		nextIndexes[kind]++
		return decoder.decodeWrite(&(*b)[nextIndexes[kind]-1], kind, encoded)
	})
}

// visitWrites calls visit with the message of each write in an encoded batch. It skips unknown fields.
func visitWrites(data []byte, visit func(kind request.WriteKind, encoded []byte) error) error {
	for len(data) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		if number <= protowire.Number(writeKindCount) {
			if wireType != protowire.BytesType {
				return fmt.Errorf("field %d has wire type %d; expected a message", number, wireType)
			}
			_, _, tagBytes := protowire.ConsumeTag(data)
			encoded, _ := protowire.ConsumeBytes(data[tagBytes:])
			if err := visit(request.WriteKind(number-1), encoded); err != nil {
				return err
			}
		}
		data = data[fieldBytes:]
	}
	return nil
}

// writeDecoder holds the messages through which all writes of a batch are decoded.
type writeDecoder struct {
	start        reprisev1.StartRequest
	message      reprisev1.MessageRequest
	cancellation reprisev1.CancelRequest
	content      reprisev1.Payload
	// freeKeyParts is empty. Keys use its capacity for as long as that lasts.
	freeKeyParts []string
}

func (d *writeDecoder) decodeWrite(write *request.Write, kind request.WriteKind, encoded []byte) (err error) {
	d.content = reprisev1.Payload{}
	switch kind {
	case request.Start:
		d.start = reprisev1.StartRequest{Input: &d.content}
		err = d.start.UnmarshalVTUnsafe(encoded)
		*write = FromStartRequest(&d.start)
	case request.Cancellation, request.Termination:
		d.cancellation = reprisev1.CancelRequest{}
		err = d.cancellation.UnmarshalVTUnsafe(encoded)
		*write = FromCancelRequest(kind, &d.cancellation)
	default:
		d.message = reprisev1.MessageRequest{Payload: &d.content, Key: d.freeKeyParts}
		err = d.message.UnmarshalVTUnsafe(encoded)
		*write = FromMessageRequest(kind, &d.message)
		d.freeKeyParts = write.Key[len(write.Key):]
	}
	// An append to one of these must not overwrite the next write's.
	write.Key = slices.Clip(write.Key)
	write.Payload.CBOR, write.Payload.JSON = slices.Clip(write.Payload.CBOR), slices.Clip(write.Payload.JSON)
	return err
}
