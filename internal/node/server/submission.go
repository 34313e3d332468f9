package server

import (
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// submission is a decoded request of Submit.
type submission struct {
	rpc.WriteBatch
	// decodingErrors is nil, or has an element for each write. A write with an error is empty.
	decodingErrors []*request.Error
}

// decodeJSON decodes each write separately, so that an undecodable one fails alone.
func (s *submission) decodeJSON(text []byte) error {
	var decoded reprisev1.SubmitRequest
	errorsByKind := make([][]*request.Error, decoded.ProtoReflect().Descriptor().Fields().Len())
	writeCount := 0
	readWrites := func(decoder *jsontext.Decoder, batch protoreflect.Message, field protoreflect.FieldDescriptor) error {
		if decoder.PeekKind() == 'n' {
			return decoder.SkipValue()
		}
		writes, kind := batch.Mutable(field).List(), field.Index()
		return readArray(decoder, func() error {
			writeText, err := decoder.ReadValue()
			if err != nil {
				return err
			}
			writeCount++
			if writeCount > maxDecodedItems {
				return errTooManyItems
			}
			errorsByKind[kind] = append(errorsByKind[kind], decodeJSONWrite(writeText, writes.AppendMutable().Message()))
			return nil
		})
	}
	err := payload.DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		return readFields(decoder, decoded.ProtoReflect(), readWrites)
	}, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	s.WriteBatch = rpc.FromSubmitRequest(&decoded)
	for _, decodingErrors := range errorsByKind {
		s.decodingErrors = append(s.decodingErrors, decodingErrors...)
	}
	return nil
}

func decodeJSONWrite(text []byte, write protoreflect.Message) *request.Error {
	err := payload.DecodeJSON(text, func(decoder *jsontext.Decoder) error { return readMessage(decoder, write) })
	if err == nil {
		return nil
	}
	proto.Reset(write.Interface())
	return request.NewError(request.InvalidArgument, "%v", err)
}
