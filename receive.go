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
	*declaration
	source *messageSource[T]
}

// NewChannel declares a channel. Call it in the initializer of a package-level variable.
func NewChannel[T any](name string) Channel[T] {
	return Channel[T]{execution.DeclareMessageType[T](keyspace.Channel, name), newMessageSource[T](keyspace.Channel, name)}
}

// GetName returns the name under which clients send to the channel.
func (c Channel[T]) GetName() string { return c.source.getName() }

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
	*declaration
	source *messageSource[T]
}

// NewTopic declares a topic. Call it in the initializer of a package-level variable.
func NewTopic[T any](name string) Topic[T] {
	return Topic[T]{execution.DeclareMessageType[T](keyspace.Topic, name), newMessageSource[T](keyspace.Topic, name)}
}

// GetName returns the name under which clients publish on the topic.
func (t Topic[T]) GetName() string { return t.source.getName() }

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
	kind  keyspace.Kind
	name  string
	codec execution.Codec[T]
	// checkValue is created once per declaration, because a generic function value is an allocation.
	checkValue func(*execution.Execution, *programpb.Choice) error
}

func newMessageSource[T any](kind keyspace.Kind, name string) *messageSource[T] {
	codec := execution.NewCodec[T]()
	checkValue := func(e *execution.Execution, choice *programpb.Choice) error {
		_, err := codec.DecodeMessage(choice.Value, e.GetStringArena())
		return err
	}
	return &messageSource[T]{kind: kind, name: name, codec: codec, checkValue: checkValue}
}

// getName accepts the nil source of a zero Channel or Topic, as newReceiver does.
func (s *messageSource[T]) getName() string { return cmp.Or(s, &messageSource[T]{}).name }

func (s *messageSource[T]) newReceiver(keyParts []string) Receiver[T] {
	if s == nil {
		s = &messageSource[T]{}
	}
	r := Receiver[T]{source: s, key: keyspace.JoinKey(keyParts)}
	if err := execution.CheckKey(s.name, keyParts...); err != nil || len(keyParts) == 0 {
		r.details = &receiverDetails{err: err, hasNoKey: true}
	}
	return r
}

// Receiver is a key of a channel or topic together with filters. It is immutable. As a [Case], it
// receives a message and discards it. Messages that do not match stay available to other receivers.
//
// A message that another deployment accepted, but that is not a valid T, is rejected: it stays available to
// other transactions, and the wait continues until its original timeout. After a migration, the transaction is
// offered the channel messages that it has rejected again.
type Receiver[T any] struct {
	// Each conversion to Case allocates a copy, so the struct is small.
	source      *messageSource[T]
	key, sender string
	details     *receiverDetails
}

// receiverDetails is the immutable part of a Receiver that is usually zero, and then nil.
type receiverDetails struct {
	// err is the first invalid argument.
	err        error
	attributes []*programpb.Attribute
	// hasNoKey distinguishes a key without parts from one empty part.
	hasNoKey bool
}

// cloneWithError returns a copy of d, which may be nil. It has err unless d has an error.
func (d *receiverDetails) cloneWithError(err error) *receiverDetails {
	if d == nil {
		return &receiverDetails{err: err}
	}
	return &receiverDetails{cmp.Or(d.err, err), d.attributes, d.hasNoKey}
}

// From restricts the receiver to messages that name sender, or aborts tx if that is empty. Without it, every
// client that may send to the key can wake the transaction. See [Message] for how senders are authenticated.
func (r Receiver[T]) From(sender string) Receiver[T] {
	r.sender = sender
	if err := execution.CheckRequiredText("sender", sender); err != nil {
		r.details = r.details.cloneWithError(err)
	}
	return r
}

// Where restricts the receiver to messages whose attribute name has the given value. It replaces an
// earlier filter on that name.
func (r Receiver[T]) Where(name, value string) Receiver[T] {
	r.details = r.details.cloneWithError(nil)
	attributes, err := setAttribute(r.details.attributes, name, value)
	r.details.attributes, r.details.err = attributes, cmp.Or(r.details.err, err)
	return r
}

// Receive waits for a matching message.
func (r Receiver[T]) Receive(tx *Tx) Message[T] {
	var message Message[T]
	tx.Select(r.Into(&message))
	return message
}

// Into returns a case that stores the message in target if it is chosen.
func (r Receiver[T]) Into(target *Message[T]) Case { return &storingReceiver[T]{r, target} }

func (r Receiver[T]) getCodec() execution.Codec[T] {
	return cmp.Or(r.source, &messageSource[T]{}).codec
}

func (r Receiver[T]) buildCase(e *execution.Execution) (built execution.Case) {
	built.Sender = r.sender
	keyParts := []string{r.key}
	if r.details != nil {
		built.Err, built.Attributes = r.details.err, r.details.attributes
		if r.details.hasNoKey {
			keyParts = nil
		}
	}
	if r.source != nil {
		built.Address, built.Accept = e.BuildAddress(r.source.kind, r.source.name, keyParts...), r.source.checkValue
	}
	return built
}

// storingReceiver is the result of [Receiver.Into].
type storingReceiver[T any] struct {
	receiver Receiver[T]
	target   *Message[T]
}

func (s *storingReceiver[T]) buildCase(e *execution.Execution) execution.Case {
	built := s.receiver.buildCase(e)
	built.Accept = s.storeMessage
	return built
}

func (s *storingReceiver[T]) storeMessage(e *execution.Execution, choice *programpb.Choice) error {
	source, target, arena := s.receiver.source, s.target, e.GetStringArena()
	value, err := source.codec.DecodeMessage(choice.Value, arena)
	if err != nil {
		return err
	}
	execution.RecordReading(e, execution.MessageValue, source.name, choice.Value, value, nil)
	// The strings of a choice alias a buffer that the worker reuses.
	*target = Message[T]{Value: value, ID: arena.CopyString(choice.MessageId), Sender: arena.CopyString(choice.Sender)}
	if len(choice.Attributes) > 0 {
		target.Attributes = make(map[string]string, len(choice.Attributes))
	}
	for _, attribute := range choice.Attributes {
		target.Attributes[arena.CopyString(attribute.Name)] = arena.CopyString(attribute.Value)
	}
	return nil
}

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
