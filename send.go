package reprise

import (
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Send sends value to the key when tx commits. Messages to one key keep their order.
// A value that fails its Validate method aborts tx with invalid_argument.
func (k ChannelKey[T]) Send(tx *Tx, value T, options ...MessageOption) {
	emitMessage(tx, k.Receiver, value, options)
}

// Publish publishes value on the key when tx commits. Publications on one key keep their order.
// A value that fails its Validate method aborts tx with invalid_argument.
func (k TopicKey[T]) Publish(tx *Tx, value T, options ...MessageOption) {
	emitMessage(tx, k.Receiver, value, options)
}

func emitMessage[T any](tx *Tx, receiver Receiver[T], value T, options []MessageOption) {
	e := tx.execution
	key := receiver.buildCase(e)
	e.RequireNoError(key.Err)
	effect := &programpb.Effect{
		Kind: programpb.EffectKind_EFFECT_KIND_MESSAGE, Address: key.Address,
		Value: receiver.getCodec().EncodeMessage(e, &value),
	}
	for _, option := range options {
		e.RequireNoError(option.apply(effect))
	}
	e.AddEffect(effect)
}

// MessageOption configures [ChannelKey.Send] or [TopicKey.Publish].
type MessageOption struct {
	apply func(*programpb.Effect) error
}

// WithTTL sets exactly how long the message is kept for receivers. The default is 7 days, and beyond that for as long as a
// part of the key is the ID of an open transaction. The default is also extended for any open transaction that started
// before those 7 days ended and whose deployment declares the name. For one without a deadline, that lasts only until 7 days
// after the start of its stage, or after a timeout that outlasts them.
func WithTTL(ttl time.Duration) MessageOption {
	return MessageOption{func(effect *programpb.Effect) (err error) {
		effect.Duration, err = execution.ConvertDuration("TTL", ttl)
		return err
	}}
}

// WithConsumers sets how many receivers get a channel's message. The default is 1.
func WithConsumers(consumerCount int) MessageOption {
	return MessageOption{func(effect *programpb.Effect) error {
		if keyspace.GetKind(effect.Address) != keyspace.Channel {
			return Errorf(abortcode.InvalidArgument, "WithConsumers applies to channels, not to topics")
		}
		if consumerCount < 1 {
			return Errorf(abortcode.InvalidArgument, "number of consumers is %d, below the minimum of 1", consumerCount)
		}
		effect.Consumers = uint32(consumerCount)
		return execution.CheckLimit("number of consumers", consumerCount, "MaxConsumers", limits.MaxConsumers)
	}}
}

// WithAttribute adds an attribute for [Receiver.Where] to match.
func WithAttribute(name, value string) MessageOption {
	return MessageOption{func(effect *programpb.Effect) (err error) {
		effect.Attributes, err = setAttribute(effect.Attributes, name, value)
		return err
	}}
}

// WithSender sets the sender for [Receiver.From] to match. A deployed program may name any sender.
// By default the message has none.
func WithSender(sender string) MessageOption {
	return MessageOption{func(effect *programpb.Effect) error {
		effect.Sender = sender
		return execution.CheckText("sender", sender)
	}}
}

// WithMessageID sets the ID that receivers see. By default it is unique and derived from the transaction
// ID. Only the messages of clients are deduplicated by their ID: a program's are all delivered.
func WithMessageID(id string) MessageOption {
	return MessageOption{func(effect *programpb.Effect) error {
		effect.Id = id
		return execution.CheckRequiredText("message ID", id)
	}}
}
