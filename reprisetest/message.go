package reprisetest

import (
	"errors"
	"math"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/commands"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/validator"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// messageReceipt deduplicates a message ID. Its expiryTime is unlimited until the message is applied.
type messageReceipt struct {
	expiryTime    int64
	contentDigest uint64
}

// Send sends value to a channel key as a client does. Name the sender with [reprise.WithSender].
// A message that repeats the [reprise.WithMessageID] of an earlier one is dropped, or refused if its
// value, attributes or consumers differ.
func Send[T any](c *Cluster, key reprise.ChannelKey[T], value T, options ...reprise.MessageOption) {
	c.t.Helper()
	c.requireNoError(TrySend(c, key, value, options...))
}

// TrySend is like [Send], but returns the error with which a real cluster refuses the message.
func TrySend[T any](c *Cluster, key reprise.ChannelKey[T], value T, options ...reprise.MessageOption) error {
	c.t.Helper()
	return c.admitMessage("", func(tx *reprise.Tx) { key.Send(tx, value, options...) })
}

// Publish publishes value on a topic key as a client does. It takes the options of [Send].
func Publish[T any](c *Cluster, key reprise.TopicKey[T], value T, options ...reprise.MessageOption) {
	c.t.Helper()
	c.requireNoError(TryPublish(c, key, value, options...))
}

// TryPublish is like [Publish], but returns the error with which a real cluster refuses the publication.
func TryPublish[T any](c *Cluster, key reprise.TopicKey[T], value T, options ...reprise.MessageOption) error {
	c.t.Helper()
	return c.admitMessage("", func(tx *reprise.Tx) { key.Publish(tx, value, options...) })
}

// admitMessage lets the SDK encode the message that emit sends and check it against the limits, and then
// logs it as a client's message.
func (c *Cluster) admitMessage(recipient string, emit func(*reprise.Tx)) error {
	c.t.Helper()
	id := c.prepareSetup(func(tx *reprise.Tx) error {
		emit(tx)
		return nil
	})
	runtime := c.runtimes[setupDeployment-1]
	completion := c.decodeStep(runtime.Execute(&programpb.Task{TransactionId: id, Name: setupProgram})).completion
	if completion.ErrorCode != "" {
		return errors.New("the message is refused: " + completion.ErrorMessage)
	}
	write := convertToWrite(completion.Effects[0], recipient)
	if refusal := validation.CheckWrite(write); refusal != nil {
		return errors.New("the message is refused: " + refusal.Message)
	}
	message := &enginepb.Message{Content: &enginepb.MessageContent{}}
	commands.FillMessage(message, new([16]byte), write)
	digest := string(message.Digest)
	if receipt := c.receipts[digest]; receipt != nil && c.time < receipt.expiryTime {
		if conflict := deduplication.CompareMessage(message, message.ContentDigest, receipt.contentDigest); conflict != nil {
			return errors.New("the message is refused: " + conflict.Message)
		}
		return nil
	}
	if x := c.transactions[recipient]; x != nil && x.outcome != nil {
		return errors.New("the message is refused: " + deduplication.NewEndedRecipientError(recipient).Message)
	}
	if refusal := c.validateMessage(message); refusal != nil {
		return errors.New("the message is refused: " + refusal.Message)
	}
	c.receipts[digest] = &messageReceipt{expiryTime: math.MaxInt64, contentDigest: message.ContentDigest}
	entry := c.getOwner(message.Content.Address).nextEntry
	entry.Messages = append(entry.Messages, message)
	c.finishWrite()
	return nil
}

// convertToWrite returns the write with which a client sends the message of effect.
func convertToWrite(effect *programpb.Effect, recipient string) *request.Write {
	write := &request.Write{
		Kind: request.Send, ID: effect.Id, Payload: payload.Split(effect.Value), DurationMs: (effect.Duration + 999) / 1000,
		Sender: effect.Sender, Attributes: map[string]string{}, Recipient: recipient, Consumers: effect.Consumers,
	}
	write.Name, write.Key = keyspace.SplitAddress(effect.Address)
	if keyspace.GetKind(effect.Address) == keyspace.Topic {
		write.Kind = request.Publication
	}
	for _, attribute := range effect.Attributes {
		write.Attributes[attribute.Name] = attribute.Value
	}
	return write
}

func (c *Cluster) validateMessage(message *enginepb.Message) *request.Error {
	address := message.Content.Address
	name, _ := keyspace.SplitAddress(address)
	state := c.getOwner(address).state
	newest, refusal := validator.FindNewest(state, keyspace.GetKind(address) == keyspace.Topic, name)
	if refusal != nil {
		return refusal
	}
	validators := []validator.Validator{newest}
	state.PredictReceivers(message, &engine.Prediction{Visit: func(receiver *engine.Transaction, _ []byte) {
		if further, exists := newest.FindForReceiver(receiver.Deployment, state.GetDeployment(receiver.Deployment).GetDigest); exists {
			validators = append(validators, further)
		}
	}})
	for _, v := range validators {
		refusal = v.CheckResult(c.runtimes[v.Deployment-1].Execute(v.NewTask(message.Content.Payload)), refusal)
	}
	return refusal
}

// SendTo is [Send] for a message that names the ID of its recipient, which receives it on the key tx.ID().
func SendTo[T any](c *Cluster, channel reprise.Channel[T], recipient string, value T, options ...reprise.MessageOption) {
	c.t.Helper()
	c.requireNoError(TrySendTo(c, channel, recipient, value, options...))
}

// TrySendTo is like [SendTo], but returns the error with which a real cluster refuses the message, as after the recipient's end.
func TrySendTo[T any](c *Cluster, channel reprise.Channel[T], recipient string, value T, options ...reprise.MessageOption) error {
	c.t.Helper()
	return c.admitMessage(recipient, func(tx *reprise.Tx) { channel.Key(recipient).Send(tx, value, options...) })
}
