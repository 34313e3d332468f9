package execution

import (
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The tags of programpb.Operation, programpb.SelectCase and programpb.Attribute.
const (
	operationKindTag      = 2*wire.TagStride + wire.VarintTag
	operationAddressTag   = 4*wire.TagStride + wire.BytesTag
	operationAmountTag    = 5*wire.TagStride + wire.VarintTag
	operationExclusiveTag = 6*wire.TagStride + wire.VarintTag
	operationCaseTag      = 7*wire.TagStride + wire.BytesTag
	operationTimeoutTag   = 8*wire.TagStride + wire.VarintTag
	operationEndpointTag  = 9*wire.TagStride + wire.BytesTag
	operationBodyTag      = 10*wire.TagStride + wire.BytesTag

	operationTimeoutTimeTag = 20*wire.TagStride + wire.VarintTag
	operationReservationTag = 21*wire.TagStride + wire.BytesTag

	caseIndexTag         = 1*wire.TagStride + wire.VarintTag
	caseAddressTag       = 2*wire.TagStride + wire.BytesTag
	caseSenderTag        = 3*wire.TagStride + wire.BytesTag
	caseAttributeTag     = 4*wire.TagStride + wire.BytesTag
	caseAfterSequenceTag = 5*wire.TagStride + wire.VarintTag

	attributeNameTag  = 1*wire.TagStride + wire.BytesTag
	attributeValueTag = 2*wire.TagStride + wire.BytesTag
)

// appendRequest appends the input of an operation's digest: the protobuf encoding of request without Id and Digest,
// and without ContinuedOperation and the fields of the fetch ID, which earlier records do not have. Every replay
// encodes every operation, so this takes one pass instead of the generated encoder's two.
func appendRequest(buffer []byte, request *programpb.Operation) []byte {
	buffer = wire.AppendNumber(buffer, operationKindTag, uint64(request.Kind))
	buffer = appendUnlessEmpty(buffer, operationAddressTag, request.Address)
	buffer = wire.AppendNumber(buffer, operationAmountTag, uint64(request.Amount))
	if request.Exclusive {
		buffer = wire.AppendNumber(buffer, operationExclusiveTag, 1)
	}
	for _, selectCase := range request.Cases {
		buffer = appendSelectCase(buffer, selectCase)
	}
	buffer = wire.AppendNumber(buffer, operationTimeoutTag, uint64(request.Timeout))
	buffer = appendUnlessEmpty(buffer, operationEndpointTag, request.Endpoint)
	buffer = appendUnlessEmpty(buffer, operationBodyTag, request.Body)
	buffer = wire.AppendRareNumber(buffer, operationTimeoutTimeTag, uint64(request.TimeoutTime))
	for _, kept := range request.Reservations {
		encoded, _ := kept.MarshalVT() // An interface would move request to the heap. Generated encoders cannot fail.
		buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, operationReservationTag), uint64(len(encoded))), encoded...)
	}
	return buffer
}

func appendSelectCase(buffer []byte, selectCase *programpb.SelectCase) []byte {
	buffer, caseOffset := wire.BeginField(buffer, operationCaseTag)
	buffer = wire.AppendNumber(buffer, caseIndexTag, uint64(selectCase.Index))
	buffer = appendUnlessEmpty(buffer, caseAddressTag, selectCase.Address)
	buffer = appendUnlessEmpty(buffer, caseSenderTag, selectCase.Sender)
	for _, attribute := range selectCase.Attributes {
		var attributeOffset int
		buffer, attributeOffset = wire.BeginField(buffer, caseAttributeTag)
		buffer = appendUnlessEmpty(buffer, attributeNameTag, attribute.Name)
		buffer = wire.EndField(appendUnlessEmpty(buffer, attributeValueTag, attribute.Value), attributeOffset)
	}
	buffer = wire.AppendNumber(buffer, caseAfterSequenceTag, uint64(selectCase.AfterSequence))
	return wire.EndField(buffer, caseOffset)
}

func appendUnlessEmpty[Value string | []byte](buffer []byte, tag byte, value Value) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(append(buffer, tag), uint64(len(value))), value...)
}
