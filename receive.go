package reprise

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Message is a received message or publication.
type Message[T any] struct {
	Value T
	ID    string
	// Sender is the sender that the message names. On a cluster with credentials, the client's token
	// allowed that name, or a deployed program sent the message. Without credentials it is unverified.
	Sender     string
	Attributes map[string]string
}

// Channel carries messages of type T. A message goes to one receiver, or to a stated number, in the
// order in which they began to wait. It is buffered until its TTL, so it may precede its receiver.
// If the receiving transaction aborts, the message becomes available again.
type Channel[T any] struct {
	source messageSource[T]
}

// NewChannel declares a channel. Call it in the initializer of a package-level variable.
func NewChannel[T any](name string) Channel[T] {
	return Channel[T]{declareSource[T](keyspace.Channel, name)}
}

// GetName returns the name under which clients send to the channel.
func (c Channel[T]) GetName() string { return c.source.name }

// Key selects the messages of one key, which has up to 8 parts.
func (c Channel[T]) Key(parts ...string) ChannelKey[T] {
	return ChannelKey[T]{c.source.newReceiver(parts)}
}

// ChannelKey is one key of a [Channel]. It receives that key's messages from every sender.
type ChannelKey[T any] struct {
	Receiver[T]
}

// Topic carries publications of type T. A publication wakes every matching waiter and is retained for
// later ones until its TTL. A transaction receives the publications of a key in order: after one, it
// sees only later ones, even with another filter.
type Topic[T any] struct {
	source messageSource[T]
}

// NewTopic declares a topic. Call it in the initializer of a package-level variable.
func NewTopic[T any](name string) Topic[T] {
	return Topic[T]{declareSource[T](keyspace.Topic, name)}
}

// GetName returns the name under which clients publish on the topic.
func (t Topic[T]) GetName() string { return t.source.name }

// Key selects the publications of one key, which has up to 8 parts.
func (t Topic[T]) Key(parts ...string) TopicKey[T] {
	return TopicKey[T]{t.source.newReceiver(parts)}
}

// TopicKey is one key of a [Topic]. It receives that key's publications from every sender.
type TopicKey[T any] struct {
	Receiver[T]
}

// messageSource is what channels and topics have in common.
type messageSource[T any] struct {
	kind keyspace.Kind
	name string
	// checkValue is created once per declaration, because a generic function value is an allocation.
	checkValue func(*execution.Execution, *programpb.Choice) error
}

func declareSource[T any](kind keyspace.Kind, name string) messageSource[T] {
	execution.DeclareMessageType[T](kind, name)
	checkValue := func(_ *execution.Execution, choice *programpb.Choice) error {
		_, err := execution.DecodeMessage[T](choice.Value)
		return err
	}
	return messageSource[T]{kind: kind, name: name, checkValue: checkValue}
}

func (s messageSource[T]) newReceiver(keyParts []string) Receiver[T] {
	address, err := execution.BuildAddress(s.kind, s.name, keyParts...)
	return Receiver[T]{pattern: execution.Case{Address: address, Err: err, Accept: s.checkValue}}
}

// Receiver is a key of a channel or topic together with filters. It is immutable. As a [Case], it
// receives a message and discards it. Messages that do not match stay available to other receivers.
//
// A message that another deployment accepted, but that is not a valid T, is rejected: it stays available to
// other transactions, and the wait continues until its original timeout. After a migration, the transaction is
// offered the channel messages that it has rejected again.
type Receiver[T any] struct {
	pattern execution.Case
}

// From restricts the receiver to messages that name sender, which must not be empty. Without it, every
// client that may send to the key can wake the transaction. See [Message] for how senders are authenticated.
func (r Receiver[T]) From(sender string) Receiver[T] {
	r.pattern.Sender = sender
	r.pattern.Err = cmp.Or(r.pattern.Err, execution.CheckRequiredText("sender", sender))
	return r
}

// Where restricts the receiver to messages whose attribute name has the given value. It replaces an
// earlier filter on that name.
func (r Receiver[T]) Where(name, value string) Receiver[T] {
	attributes, err := setAttribute(r.pattern.Attributes, name, value)
	r.pattern.Attributes, r.pattern.Err = attributes, cmp.Or(r.pattern.Err, err)
	return r
}

// Receive waits for a matching message.
func (r Receiver[T]) Receive(tx *Tx) Message[T] {
	var message Message[T]
	tx.Select(r.Into(&message))
	return message
}

// Into returns a case that stores the message in target if it is chosen.
func (r Receiver[T]) Into(target *Message[T]) Case {
	address := r.pattern.Address
	r.pattern.Accept = func(e *execution.Execution, choice *programpb.Choice) error {
		value, err := execution.DecodeMessage[T](choice.Value)
		if err != nil {
			return err
		}
		execution.RecordMessageReading(e, address, choice.Value, value)
		// The strings of a choice alias a buffer that the worker reuses.
		*target = Message[T]{Value: value, ID: strings.Clone(choice.MessageId), Sender: strings.Clone(choice.Sender)}
		if len(choice.Attributes) > 0 {
			target.Attributes = make(map[string]string, len(choice.Attributes))
		}
		for _, attribute := range choice.Attributes {
			target.Attributes[strings.Clone(attribute.Name)] = strings.Clone(attribute.Value)
		}
		return nil
	}
	return untypedCase(r.pattern)
}

func (r Receiver[T]) getCase() execution.Case { return r.pattern }

// setAttribute returns a copy of attributes, which are sorted by name, in which name has value.
func setAttribute(attributes []*programpb.Attribute, name, value string) ([]*programpb.Attribute, error) {
	index, found := slices.BinarySearchFunc(attributes, name, func(attribute *programpb.Attribute, name string) int {
		return strings.Compare(attribute.Name, name)
	})
	following := attributes[index:]
	if found {
		following = following[1:]
	}
	attributes = slices.Concat(attributes[:index], []*programpb.Attribute{{Name: name, Value: value}}, following)
	return attributes, cmp.Or(
		execution.CheckRequiredText("attribute name", name),
		execution.CheckText("attribute value", value),
		execution.CheckLimit("number of attributes", len(attributes), "MaxAttributes", limits.MaxAttributes),
	)
}
