package progress

import (
	"math"
	"sort"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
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
	operationReservationsTag = 21*wire.TagStride + wire.BytesTag

	caseIndexTag         = 1*wire.TagStride + wire.VarintTag
	caseAddressTag       = 2*wire.TagStride + wire.BytesTag
	caseSenderTag        = 3*wire.TagStride + wire.BytesTag
	caseAttributesTag    = 4*wire.TagStride + wire.BytesTag
	caseAfterSequenceTag = 5*wire.TagStride + wire.VarintTag

	effectKindTag    = 1*wire.TagStride + wire.VarintTag
	effectAddressTag = 2*wire.TagStride + wire.BytesTag
	effectDeltaTag   = 3*wire.TagStride + wire.VarintTag
)

// Request is the part of a programpb.Operation that participants need.
type Request struct {
	ID        uint32
	Kind      programpb.OperationKind
	Exclusive bool
	Amount    int64
	Address   []byte
	// Cases holds the occurrences of Operation.cases, with their tags.
	Cases []byte
}

// Operation is a programpb.Operation.
type Operation struct {
	Request
	Digest, FetchID      uint64
	Timeout, TimeoutTime int64
	Endpoint, Body       []byte
	ContinuedOperation   uint32
	DecodesReply         *bool
	// Reservations holds encoded effects.
	Reservations [][]byte

	// DecodedCases is set by Step.
	DecodedCases []SelectCase
}

// decodeFields reports whether the fields are well-formed. It does not look into the cases.
func (o *Operation) decodeFields(encoded []byte) bool {
	reader, casesEnd := wire.NewReader(encoded), 0
	for reader.Next() {
		switch reader.Tag {
		case operationIDTag:
			o.ID = uint32(reader.Number)
		case operationKindTag:
			o.Kind = programpb.OperationKind(reader.Number)
		case operationDigestTag:
			o.Digest = reader.Number
		case operationAddressTag:
			o.Address = reader.Bytes
		case operationAmountTag:
			o.Amount = int64(reader.Number)
		case operationExclusiveTag:
			o.Exclusive = reader.Number != 0
		case operationCasesTag:
			if o.Cases != nil && casesEnd != reader.Start {
				return false // No encoder separates the occurrences of a field.
			}
			o.Cases, casesEnd = encoded[reader.Start-len(o.Cases):reader.End], reader.End
		case operationTimeoutTag:
			o.Timeout = int64(reader.Number)
		case operationTimeoutTimeTag:
			o.TimeoutTime = int64(reader.Number)
		case operationEndpointTag:
			o.Endpoint = reader.Bytes
		case operationBodyTag:
			o.Body = reader.Bytes
		case operationFetchIDTag:
			o.FetchID = reader.Number
		case operationDecodesReplyTag:
			o.DecodesReply = new(reader.Number != 0)
		case operationReservationsTag:
			o.Reservations = append(o.Reservations, reader.Bytes)
		case operationContinuedTag:
			o.ContinuedOperation = uint32(reader.Number)
		}
	}
	return !reader.IsMalformed
}

// DecodeRequest decodes a request that Apply has stored or sent.
func DecodeRequest(encoded []byte) Request {
	var decoded Operation
	tables.RequireWellFormed(decoded.decodeFields(encoded))
	return decoded.Request
}

// AppendField appends the request as a programpb.Operation under tag.
func (r *Request) AppendField(buffer []byte, tag uint64) []byte {
	buffer, offset := wire.BeginField(buffer, tag)
	buffer =
		wire.AppendNumber(wire.AppendNumber(buffer, operationIDTag, uint64(r.ID)), operationKindTag, uint64(r.Kind))
	if len(r.Address) > 0 {
		buffer = wire.AppendBytes(buffer, operationAddressTag, r.Address)
	}
	buffer = wire.AppendNumber(buffer, operationAmountTag, uint64(r.Amount))
	if r.Exclusive {
		buffer = wire.AppendNumber(buffer, operationExclusiveTag, 1)
	}
	return wire.EndField(append(buffer, r.Cases...), offset)
}

// SelectCase is a programpb.SelectCase.
type SelectCase struct {
	Index         uint32
	hasAttributes bool
	isMalformed   bool
	AfterSequence int64
	// fullAddressHash is for AddressHasher.GetCaseKey.
	fullAddressHash uint64
	Address, sender []byte
	encoded         []byte
}

// VisitCases is an iterator over the request's cases.
func (r *Request) VisitCases(yield func(SelectCase) bool) {
	cases := wire.NewReader(r.Cases)
	for cases.Next() {
		var c SelectCase
		c.decodeFields(cases.Bytes)
		if !yield(c) {
			return
		}
	}
}

// NeedsConfirmation reports whether the home group may refuse the grant of a SELECT.
func (r *Request) NeedsConfirmation() bool { return r.Exclusive }

// AppendCases is VisitCases for a caller that needs the cases more than once.
func (r *Request) AppendCases(decoded []SelectCase) []SelectCase {
	cases := wire.NewReader(r.Cases)
	for cases.Next() {
		decoded = append(decoded, SelectCase{})
		decoded[len(decoded)-1].decodeFields(cases.Bytes)
	}
	return decoded
}

// IsWait reports whether r can have a timeout.
func (r *Request) IsWait() bool { return r.Kind == OperationSelect || r.Kind == OperationLock }

// IsWithdrawable reports whether r is a SELECT that a later step may cancel.
func (r *Request) IsWithdrawable() bool {
	return r.Kind == OperationSelect && r.Amount >= WithdrawableAmount
}

// decodeFields fills a zero case.
func (c *SelectCase) decodeFields(encoded []byte) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case caseIndexTag:
			c.Index = uint32(reader.Number)
		case caseAddressTag:
			c.Address = reader.Bytes
		case caseSenderTag:
			c.sender = reader.Bytes
		case caseAttributesTag:
			c.hasAttributes = true
		case caseAfterSequenceTag:
			c.AfterSequence = int64(reader.Number)
		}
	}
	c.encoded, c.fullAddressHash, c.isMalformed = encoded, xxh3.Hash(c.Address), reader.IsMalformed
}

// visitAttributes is an iterator over the attributes that the case requires. A malformed one is nil.
func (c *SelectCase) visitAttributes(yield func(*programpb.Attribute) bool) {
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

// Effect is a programpb.Effect. Only a change of a counter is complete without encoded.
type Effect struct {
	Kind             programpb.EffectKind
	Delta            int64
	Address, Encoded []byte
}

func decodeEffect(encoded []byte) (e Effect, isWellFormed bool) {
	reader := wire.NewReader(encoded)
	for e.Encoded = encoded; reader.Next(); {
		switch reader.Tag {
		case effectKindTag:
			e.Kind = programpb.EffectKind(reader.Number)
		case effectAddressTag:
			e.Address = reader.Bytes
		case effectDeltaTag:
			e.Delta = protowire.DecodeZigZag(reader.Number)
		}
	}
	return e, !reader.IsMalformed
}

// AppendEffect appends an effect that Apply has stored or sent.
func AppendEffect(effects []Effect, encoded []byte) []Effect {
	e, isWellFormed := decodeEffect(encoded)
	tables.RequireWellFormed(isWellFormed)
	return append(effects, e)
}

// AppendCounterChange appends the encoding of an ADD effect.
func AppendCounterChange(buffer, address []byte, delta int64) []byte {
	buffer = wire.AppendBytes(wire.AppendNumber(buffer, effectKindTag, uint64(EffectAdd)), effectAddressTag, address)
	return wire.AppendNumber(buffer, effectDeltaTag, protowire.EncodeZigZag(delta))
}

// ChangesAccount reports whether e changes a counter or a map entry.
func (e *Effect) ChangesAccount() bool { return e.Kind == EffectAdd || e.Kind == EffectWrite }

// GetWriterID returns the transaction ID in a WRITE that needs no lock, and nil for any other effect.
func (e *Effect) GetWriterID() []byte {
	const idTag = 5*wire.TagStride + wire.BytesTag
	for reader := wire.NewReader(e.Encoded); e.Kind == EffectWrite && reader.Next(); {
		if reader.Tag == idTag {
			return reader.Bytes
		}
	}
	return nil
}

// GetOwner returns the group that checks and applies e.
func (e *Effect) GetOwner(shardMap *keyspace.ShardMap) int {
	if e.Kind == EffectStart {
		return shardMap.GetHome(e.DecodeDetails().Id)
	}
	return shardMap.GetOwner(e.Address)
}

// DecodeFilterFields returns the fields of a message effect that MatchesCase compares.
func (e *Effect) DecodeFilterFields() *enginepb.MessageContent {
	details := e.DecodeDetails()
	return &enginepb.MessageContent{Address: e.Address, Sender: details.Sender, Attributes: details.Attributes}
}

// DecodeDetails returns all fields of e, which share its memory.
func (e *Effect) DecodeDetails() *programpb.Effect {
	details := &programpb.Effect{}
	tables.DecodeMessage(e.Encoded, details)
	return details
}

// The kinds of operations.
const (
	OperationReserve = programpb.OperationKind_OPERATION_KIND_RESERVE
	OperationSelect  = programpb.OperationKind_OPERATION_KIND_SELECT
	OperationFetch   = programpb.OperationKind_OPERATION_KIND_FETCH
	OperationLock    = programpb.OperationKind_OPERATION_KIND_LOCK
	OperationRead    = programpb.OperationKind_OPERATION_KIND_READ
	OperationNow     = programpb.OperationKind_OPERATION_KIND_NOW
	OperationRandom  = programpb.OperationKind_OPERATION_KIND_RANDOM

	OperationStartOnAbort = programpb.OperationKind_OPERATION_KIND_START_ON_ABORT
	OperationParentAbort  = programpb.OperationKind_OPERATION_KIND_PARENT_ABORT
	OperationPatch        = programpb.OperationKind_OPERATION_KIND_PATCH
)

const (
	EffectAdd      = programpb.EffectKind_EFFECT_KIND_ADD
	EffectWrite    = programpb.EffectKind_EFFECT_KIND_WRITE
	EffectMessage  = programpb.EffectKind_EFFECT_KIND_MESSAGE
	EffectStart    = programpb.EffectKind_EFFECT_KIND_START
	EffectKeep     = programpb.EffectKind_EFFECT_KIND_KEEP
	EffectContinue = programpb.EffectKind_EFFECT_KIND_CONTINUE
)

// PollTimeout is Operation.timeout for After(0).
const PollTimeout = 1

// WithdrawableAmount is the amount of a SELECT that a step may cancel, until the confirmation of its grant. While the
// grant defers timeouts, the amount is the due time of its timers.Deferral instead.
const WithdrawableAmount = 1

const (
	// AttemptStride is the difference between the request IDs of successive attempts of an operation. MaxOperations and
	// the markers that fit in a record keep operation IDs below it.
	AttemptStride = 1 << 16
	// AllRejections is no request ID. Rejecting it releases all rejected holds.
	AllRejections = math.MaxUint32
)

// GetOperationID returns the ID by which a program knows the operation with requestID.
func GetOperationID(requestID uint32) uint32 { return requestID % AttemptStride }

// SearchPending returns the index of the first of the sorted operations whose ID is at least id.
func SearchPending(operations []*enginepb.PendingOperation, id uint32) int {
	return sort.Search(len(operations), func(i int) bool { return operations[i].Id >= id })
}

// FindPending returns the one of the sorted operations that has the given id, or nil.
func FindPending(operations []*enginepb.PendingOperation, id uint32) *enginepb.PendingOperation {
	if index := SearchPending(operations, id); index < len(operations) && operations[index].Id == id {
		return operations[index]
	}
	return nil
}

// GetShard returns the shard of the key of e, or of the transaction that it starts.
func (e *Effect) GetShard() int {
	if e.Kind == EffectStart {
		return keyspace.GetTransactionShard(e.DecodeDetails().Id)
	}
	return keyspace.GetShard(e.Address)
}
