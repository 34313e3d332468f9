package checker

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// messageModel is the model of channels and topics.
type messageModel struct {
	byKey map[writeKey]*message
	// all and the lists of byAddress are in order of acceptance.
	all       []*message
	byAddress map[string][]*message
	// topicOrder is the longest sequence of publications that a transaction has received from OrderedTopic.
	topicOrder []*message
}

type message struct {
	content *enginepb.MessageContent
	// index is that in messageModel.all. groupTimes holds the time of each group at the acceptance or, for a message
	// of a program, at the earlier commit.
	index         int
	groupTimes    []logTime
	consumerCount int
	// earliestTimes equals groupTimes, unless another group accepts the message at the prepare of its transaction.
	// It then holds the times at the end of the program.
	earliestTimes []logTime
	// ttl is zero for a message of a program, whose TTL starts later, in the group of its key.
	ttl        int64
	timerStart timerStart
	hasTTL     bool
	// remainingCount is the number of further transactions that may commit with a channel's message.
	remainingCount int
}

func newMessageKey(address []byte, sender, id string) writeKey {
	return writeKey{address: string(address), sender: sender, id: id}
}

func (m *message) isFromClient() bool { return m.ttl != 0 }

func (m *message) matchesCase(selectCase *programpb.SelectCase) bool {
	isMatch := bytes.Equal(selectCase.Address, m.content.Address) &&
		(selectCase.Sender == "" || selectCase.Sender == m.content.Sender)
	for _, required := range selectCase.Attributes {
		isMatch = isMatch && getAttribute(m.content, required.Name) == required.Value
	}
	return isMatch
}

func (c *Checker) isWithinDefaultTTL(m *message) bool {
	owner := c.getOwner(m.content.Address)
	return !m.hasTTL && c.groups[owner].time.wall-m.groupTimes[owner].wall < limits.DefaultMessageTTL.Microseconds()
}

func (c *Checker) addMessage(content *enginepb.MessageContent, ttl int64, consumerCount uint32) *message {
	m, key := &c.messages, newMessageKey(content.Address, content.Sender, content.Id)
	added := m.byKey[key]
	if added == nil {
		added = &message{content: content, index: len(m.all), groupTimes: c.listGroupTimes()}
		added.consumerCount, added.earliestTimes = int(max(consumerCount, 1)), added.groupTimes
		m.byAddress[key.address] = append(m.byAddress[key.address], added)
		m.byKey[key], m.all = added, append(m.all, added)
	}
	added.hasTTL = ttl != 0
	added.remainingCount += int(max(consumerCount, 1))
	return added
}

func (c *Checker) applyClientMessage(accepted *enginepb.Message, now int64, timerStart timerStart) {
	content := accepted.Content
	key := newMessageKey(content.Address, content.Sender, content.Id)
	c.getWrite(key).countApplication()
	if earlier := c.messages.byKey[key]; earlier != nil {
		if remaining := earlier.timerStart.logTime + earlier.ttl + limits.DeduplicationMargin.Microseconds() - now; remaining > 0 {
			Fail(CheckExactlyOnce, "message %q is accepted again %d µs before its deduplication ends", content.Id, remaining)
		}
	}
	added := c.addMessage(content, accepted.Ttl, accepted.Consumers)
	added.timerStart, added.ttl = timerStart, cmp.Or(accepted.Ttl, limits.DefaultMessageTTL.Microseconds())
}

// addEmittedMessages makes the messages of a committed transaction available.
func (c *Checker) addEmittedMessages(t *transaction) {
	for _, effect := range t.decodeCompletion().Effects {
		if effect.Kind == programpb.EffectKind_EFFECT_KIND_MESSAGE {
			added := c.addMessage(&enginepb.MessageContent{
				Address: effect.Address, Id: effect.Id, Sender: effect.Sender, Payload: effect.Value, Attributes: effect.Attributes,
			}, effect.Duration, effect.Consumers)
			if c.getOwner(effect.Address) != t.home && t.finishTimes != nil {
				added.earliestTimes = t.finishTimes
			}
		}
	}
}

func findCase(operation *programpb.Operation, choice *programpb.Choice) *programpb.SelectCase {
	index := slices.IndexFunc(operation.Cases, func(selectCase *programpb.SelectCase) bool { return selectCase.Index == choice.CaseIndex })
	if index < 0 {
		Fail(CheckMessage, "message %q is chosen for case %d, which operation %d does not have", choice.MessageId, choice.CaseIndex, operation.Id)
	}
	return operation.Cases[index]
}

// checkMessageChoice requires that a match has a committed message that fits the case and had not expired.
func (c *Checker) checkMessageChoice(t *transaction, operation *programpb.Operation, choice *programpb.Choice) {
	selectCase := findCase(operation, choice)
	m := c.messages.byKey[newMessageKey(selectCase.Address, choice.Sender, choice.MessageId)]
	if m == nil || !bytes.Equal(m.content.Payload, choice.Value) {
		Fail(CheckMessage, "transaction %q receives message %q, which is not committed with that key, sender and payload", t.id, choice.MessageId)
	}
	if !m.matchesCase(selectCase) {
		Fail(CheckMessage, "transaction %q receives message %q from %q, which does not match {%v}", t.id, choice.MessageId, choice.Sender, selectCase)
	}
	_, keyParts := keyspace.SplitAddress(selectCase.Address)
	if !m.hasTTL && slices.ContainsFunc(keyParts, func(part string) bool { return c.transactions[part] != nil }) {
		return // An open transaction extends the default TTL of the keys that name it.
	}
	// The wait has reached the owner after the start of its transaction.
	ownerTime := t.groupTimes[c.getOwner(selectCase.Address)]
	if keyspace.GetKind(selectCase.Address) == keyspace.Topic {
		ownerTime.monotonic = 0 // A copy outlasts the monotonic timer of its publication by a round trip.
	}
	if overdueTime := m.timerStart.getOverdueTime(m.ttl, ownerTime); m.ttl != 0 && overdueTime >= 0 {
		Fail(CheckMessage, "transaction %q receives message %q, which expired %d µs before its start", t.id, choice.MessageId, overdueTime)
	}
}

func getAttribute(content *enginepb.MessageContent, name string) string {
	for _, attribute := range content.Attributes {
		if attribute.Name == name {
			return attribute.Value
		}
	}
	return ""
}

// consumeMessages accounts for the messages that a committed transaction has received. A record can also hold
// messages that a cancelled branch never saw, so scripts report theirs.
func (c *Checker) consumeMessages(t *transaction, receipts []script.Receipt) {
	var received []*message
	for _, choice := range t.choices {
		if t.start.Program == settlement.SettleProgram && choice.Kind == programpb.OperationKind_OPERATION_KIND_SELECT {
			selectCase := findCase(t.operations[operationKey{choice.Operation, choice.Digest}].Operation, choice)
			received = append(received, c.messages.byKey[newMessageKey(selectCase.Address, choice.Sender, choice.MessageId)])
		}
	}
	for _, receipt := range receipts {
		received = append(received, c.messages.byKey[newMessageKey(GetSourceAddress(receipt.Source), receipt.Sender, receipt.ID)])
	}
	for i, m := range received {
		if keyspace.GetKind(m.content.Address) == keyspace.Topic {
			continue
		}
		// A message with a TTL can have been accepted twice.
		m.remainingCount--
		if m.remainingCount < 0 || (!m.hasTTL && (slices.Contains(received[:i], m) || t.previousStage.hasConsumed(m))) {
			Fail(CheckMessage, "transaction %q commits with message %q, which it has received twice or whose consumers are used up", t.id, m.content.Id)
		}
	}
	t.consumedMessages = received
	c.checkTopicOrder(t, receipts, received)
}

// checkTopicOrder requires that transactions without filters or branches receive the publications of a key in
// one order, without gaps or repetitions.
func (c *Checker) checkTopicOrder(t *transaction, receipts []script.Receipt, received []*message) {
	var position int
	for i, receipt := range receipts {
		if receipt.Source != OrderedTopic {
			continue
		}
		order := c.messages.topicOrder
		if position == len(order) && !slices.Contains(order, received[i]) {
			c.messages.topicOrder = append(order, received[i])
		} else if position == len(order) || order[position] != received[i] {
			Fail(CheckMessage, "transaction %q receives publication %q at position %d, which contradicts an earlier receipt", t.id, receipt.ID, position)
		}
		position++
	}
}

// OrderedTopic is the topic key whose order is checked. Its publications must have the default TTL, and a
// script must wait on it without filters and in one branch.
var OrderedTopic = script.Source{IsTopic: true, Key: "ordered"}

// GetSourceAddress returns the address of a key of the script program.
func GetSourceAddress(source script.Source) []byte {
	if source.IsTopic {
		return keyspace.NewAddress(keyspace.Topic, script.NewsTopic, source.Key)
	}
	return keyspace.NewAddress(keyspace.Channel, script.JobsChannel, source.Key)
}

// ListAvailableMessages returns, for each key of the script program in order of first use, how many
// transactions must still be able to receive each message within its default TTL. It omits the keys of recipients.
func (c *Checker) ListAvailableMessages() (sources []script.Source, remainingCounts map[script.Source][]int) {
	remainingCounts = map[script.Source][]int{}
	for _, m := range c.messages.all {
		name, keyParts := keyspace.SplitAddress(m.content.Address)
		if name != script.JobsChannel && name != script.NewsTopic || c.transactions[keyParts[0]] != nil {
			continue
		}
		source := script.Source{IsTopic: name == script.NewsTopic, Key: keyParts[0]}
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
		if c.isWithinDefaultTTL(m) {
			remainingCounts[source] = append(remainingCounts[source], m.remainingCount)
		}
	}
	return sources, remainingCounts
}
