package engine

import (
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The types of this file are views of the messages in program.proto. They share memory with the encoding, and
// leave encoded what Apply only passes on. TestViewsMatchGeneratedCode ties them to the schema.

// The tags of the fields, as in wire.Reader.
const (
	operationIDTag        = 1*wire.TagStride + wire.VarintTag
	operationKindTag      = 2*wire.TagStride + wire.VarintTag
	operationDigestTag    = 3*wire.TagStride + wire.Fixed64Tag
	operationAddressTag   = 4*wire.TagStride + wire.BytesTag
	operationAmountTag    = 5*wire.TagStride + wire.VarintTag
	operationExclusiveTag = 6*wire.TagStride + wire.VarintTag
	operationCasesTag     = 7*wire.TagStride + wire.BytesTag
	operationTimeoutTag   = 8*wire.TagStride + wire.VarintTag
	operationEndpointTag  = 9*wire.TagStride + wire.BytesTag
	operationBodyTag      = 10*wire.TagStride + wire.BytesTag
	operationFetchIDTag   = 11*wire.TagStride + wire.Fixed64Tag
	operationContinuedTag = 15*wire.TagStride + wire.VarintTag

	operationDecodesReplyTag = 13*wire.TagStride + wire.VarintTag
	operationTimeoutTimeTag  = 20*wire.TagStride + wire.VarintTag

	caseIndexTag         = 1*wire.TagStride + wire.VarintTag
	caseAddressTag       = 2*wire.TagStride + wire.BytesTag
	caseSenderTag        = 3*wire.TagStride + wire.BytesTag
	caseAttributesTag    = 4*wire.TagStride + wire.BytesTag
	caseAfterSequenceTag = 5*wire.TagStride + wire.VarintTag

	effectKindTag    = 1*wire.TagStride + wire.VarintTag
	effectAddressTag = 2*wire.TagStride + wire.BytesTag
	effectDeltaTag   = 3*wire.TagStride + wire.VarintTag
)

// request is the part of a programpb.Operation that participants need.
type request struct {
	id        uint32
	kind      programpb.OperationKind
	exclusive bool
	amount    int64
	address   []byte
	// cases holds the occurrences of Operation.cases, with their tags.
	cases []byte
}

// operation is a programpb.Operation.
type operation struct {
	request
	digest, fetchID      uint64
	timeout, timeoutTime int64
	endpoint, body       []byte
	continuedOperation   uint32
	decodesReply         *bool

	// decodedCases is set by decodedStep.
	decodedCases []selectCase
}

// decodeFields reports whether the fields are well-formed. It does not look into the cases.
func (o *operation) decodeFields(encoded []byte) bool {
	reader, casesEnd := wire.NewReader(encoded), 0
	for reader.Next() {
		switch reader.Tag {
		case operationIDTag:
			o.id = uint32(reader.Number)
		case operationKindTag:
			o.kind = programpb.OperationKind(reader.Number)
		case operationDigestTag:
			o.digest = reader.Number
		case operationAddressTag:
			o.address = reader.Bytes
		case operationAmountTag:
			o.amount = int64(reader.Number)
		case operationExclusiveTag:
			o.exclusive = reader.Number != 0
		case operationCasesTag:
			if o.cases != nil && casesEnd != reader.Start {
				return false // No encoder separates the occurrences of a field.
			}
			o.cases, casesEnd = encoded[reader.Start-len(o.cases):reader.End], reader.End
		case operationTimeoutTag:
			o.timeout = int64(reader.Number)
		case operationTimeoutTimeTag:
			o.timeoutTime = int64(reader.Number)
		case operationEndpointTag:
			o.endpoint = reader.Bytes
		case operationBodyTag:
			o.body = reader.Bytes
		case operationFetchIDTag:
			o.fetchID = reader.Number
		case operationDecodesReplyTag:
			o.decodesReply = new(reader.Number != 0)
		case operationContinuedTag:
			o.continuedOperation = uint32(reader.Number)
		}
	}
	return !reader.IsMalformed
}

func decodeRequest(encoded []byte) request {
	var decoded operation
	requireWellFormed(decoded.decodeFields(encoded))
	return decoded.request
}

// appendField appends the request as a programpb.Operation under tag.
func (r *request) appendField(buffer []byte, tag uint64) []byte {
	buffer, offset := wire.BeginField(buffer, tag)
	buffer =
		wire.AppendNumber(wire.AppendNumber(buffer, operationIDTag, uint64(r.id)), operationKindTag, uint64(r.kind))
	if len(r.address) > 0 {
		buffer = wire.AppendBytes(buffer, operationAddressTag, r.address)
	}
	buffer = wire.AppendNumber(buffer, operationAmountTag, uint64(r.amount))
	if r.exclusive {
		buffer = wire.AppendNumber(buffer, operationExclusiveTag, 1)
	}
	return wire.EndField(append(buffer, r.cases...), offset)
}

// selectCase is a programpb.SelectCase.
type selectCase struct {
	index         uint32
	hasAttributes bool
	isMalformed   bool
	afterSequence int64
	// fullAddressHash is for addressHasher.getCaseKey.
	fullAddressHash uint64
	address, sender []byte
	encoded         []byte
}

// visitCases is an iterator over the request's cases.
func (r *request) visitCases(yield func(selectCase) bool) {
	cases := wire.NewReader(r.cases)
	for cases.Next() {
		var c selectCase
		c.decodeFields(cases.Bytes)
		if !yield(c) {
			return
		}
	}
}

// appendCases is visitCases for a caller that needs the cases more than once.
func (r *request) appendCases(decoded []selectCase) []selectCase {
	cases := wire.NewReader(r.cases)
	for cases.Next() {
		decoded = append(decoded, selectCase{})
		decoded[len(decoded)-1].decodeFields(cases.Bytes)
	}
	return decoded
}

// decodeFields fills a zero case.
func (c *selectCase) decodeFields(encoded []byte) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case caseIndexTag:
			c.index = uint32(reader.Number)
		case caseAddressTag:
			c.address = reader.Bytes
		case caseSenderTag:
			c.sender = reader.Bytes
		case caseAttributesTag:
			c.hasAttributes = true
		case caseAfterSequenceTag:
			c.afterSequence = int64(reader.Number)
		}
	}
	c.encoded, c.fullAddressHash, c.isMalformed = encoded, xxh3.Hash(c.address), reader.IsMalformed
}

// visitAttributes is an iterator over the attributes that the case requires. A malformed one is nil.
func (c *selectCase) visitAttributes(yield func(*programpb.Attribute) bool) {
	var attribute programpb.Attribute
	reader := wire.NewReader(c.encoded)
	for reader.Next() {
		if reader.Tag != caseAttributesTag {
			continue
		}
		current := &attribute
		attribute.Name, attribute.Value = "", ""
		if attribute.UnmarshalVTUnsafe(reader.Bytes) != nil {
			current = nil
		}
		if !yield(current) {
			return
		}
	}
}

// effect is a programpb.Effect. Only a change of a counter is complete without encoded.
type effect struct {
	kind             programpb.EffectKind
	delta            int64
	address, encoded []byte
}

func decodeEffect(encoded []byte) (e effect, isWellFormed bool) {
	reader := wire.NewReader(encoded)
	for e.encoded = encoded; reader.Next(); {
		switch reader.Tag {
		case effectKindTag:
			e.kind = programpb.EffectKind(reader.Number)
		case effectAddressTag:
			e.address = reader.Bytes
		case effectDeltaTag:
			e.delta = protowire.DecodeZigZag(reader.Number)
		}
	}
	return e, !reader.IsMalformed
}

// appendEffect appends an effect that Apply has stored or sent.
func appendEffect(effects []effect, encoded []byte) []effect {
	e, isWellFormed := decodeEffect(encoded)
	requireWellFormed(isWellFormed)
	return append(effects, e)
}

func (e *effect) decodeDetails() *programpb.Effect {
	details := &programpb.Effect{}
	decodeMessage(e.encoded, details)
	return details
}
