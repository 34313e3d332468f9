package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// getClientRoute returns the route through the Go client, with a timeout that outlasts every fault.
func (w *Workload) getClientRoute() route { return route{api: w.client, timeout: clientCallTimeout} }

// chooseRoute returns the Go client, sometimes with a short timeout, or a random node. The timeout of a
// raw call outlasts a pause, so that a node that wakes answers requests from during its pause.
func (w *Workload) chooseRoute() route {
	switch percentile := rand.IntN(100); {
	case percentile < 50:
		return w.getClientRoute()
	case percentile < 60:
		return route{api: w.client, timeout: time.Second}
	default:
		return chooseElement(w.nodeRoutes)
	}
}

func chooseElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }

// submitWrite sends write once through via, records it and returns it with its answer.
func (w *Workload) submitWrite(via route, write record.Write) *record.Write {
	if write.Kind == record.Start {
		if write.Input.Attempt == 0 {
			write.Input.Attempt = w.sequence.Add(1)
		}
		w.rememberStart(write)
	}
	answered := sendWrite(via, write)
	w.writer.Append(record.Event{Write: answered})
	return answered
}

// sendWrite sends write once through via, and returns it with its answer.
func sendWrite(via route, write record.Write) *record.Write {
	message := client.Message{
		ID: write.ID, Name: write.Name, Key: []string{write.Key}, Sender: write.Sender,
		Payload: schema.Note{Text: write.ID}, TTL: time.Duration(write.TTLMillis) * time.Millisecond, Consumers: write.ConsumerCount,
	}
	if write.Malformed {
		message.Payload = "not an object"
	}
	if write.HasOtherPayload {
		message.Payload = schema.Note{Text: "other than " + write.ID}
	}
	var result client.WriteResult
	var err error
	write.Call = via.measureCall(func(ctx context.Context) {
		switch write.Kind {
		case record.Start:
			result, err = via.api.Start(ctx, client.StartRequest{
				ID: write.ID, Program: write.Program, Input: write.Input,
				Deadline: time.Duration(write.DeadlineMillis) * time.Millisecond,
			})
		case record.Send:
			result, err = via.api.Send(ctx, message)
		case record.Publish:
			result, err = via.api.Publish(ctx, message)
		case record.Cancel:
			result, err = via.api.Cancel(ctx, write.ID)
		}
	})
	write.Answer, write.Code, write.Error = record.Accepted, "", ""
	if result.Duplicate {
		write.Answer = record.Duplicate
	}
	if err != nil {
		write.Answer, write.Error = record.Refused, err.Error()
		if errors.Is(err, client.ErrOutcomeUnknown) {
			write.Answer = record.Unknown
		} else if errors.Is(err, client.ErrConflict) {
			write.Answer = record.Conflict
		}
		if clientError, ok := errors.AsType[*client.Error](err); ok {
			write.Code = string(clientError.Code)
		}
	}
	return &write
}

// submitWithRetries sends write through a random route. It retries only half of the failed writes, so
// that the record shows whether a refusal had an effect, and it repeats some acknowledged ones. Half of the
// writes keep their content. Of the others, a start has a new input each time, and a message after its acknowledgment.
func (w *Workload) submitWithRetries(write record.Write) *record.Write {
	keepsContent := isChosen(50)
	if keepsContent && write.Kind == record.Start {
		write.Input.Attempt = w.sequence.Add(1)
	}
	repetition := write
	isMessage := write.Kind == record.Send || write.Kind == record.Publish
	repetition.HasOtherPayload = isMessage && !keepsContent && w.isUpgraded.Load()
	answered := w.submitWrite(w.chooseRoute(), write)
	if !answered.IsAcknowledged() && rand.IntN(2) == 0 {
		answered = w.submitWrite(w.getClientRoute(), write)
	}
	if answered.IsAcknowledged() && rand.IntN(10) == 0 {
		w.operations.Go(func() {
			sleepUpTo(3 * time.Second)
			w.submitWrite(w.chooseRoute(), repetition)
		})
	}
	return answered
}

func sleepUpTo(limit time.Duration) { time.Sleep(rand.N(limit)) }

func (w *Workload) newID(prefix string) string {
	return fmt.Sprintf("%s-%d", prefix, w.sequence.Add(1))
}

// newStart returns the start of a new transaction, and registers its ID.
func (w *Workload) newStart(program string, input schema.Input) record.Write {
	return w.newStartWithPrefix(program, program, input)
}

func (w *Workload) newStartWithPrefix(idPrefix, program string, input schema.Input) record.Write {
	write := record.Write{
		Kind: record.Start, ID: w.newID(idPrefix), Program: program, Input: input, DeadlineMillis: schema.LifetimeMillis,
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.ids = append(w.ids, write.ID)
	return write
}

func (w *Workload) newMessage(name, key, sender string) record.Write {
	kind := record.Send
	if name == schema.ArrivalsTopic {
		kind = record.Publish
	}
	return record.Write{Kind: kind, ID: w.newID("message"), Name: name, Key: key, Sender: sender, TTLMillis: schema.LifetimeMillis}
}

// decodeIfPresent leaves target unchanged for an empty value, such as the result of an open transaction.
func (w *Workload) decodeIfPresent(value client.Value, target any) {
	if len(value) > 0 {
		w.reportError(value.Decode(target))
	}
}

func (w *Workload) recordTransaction(call record.Call, source record.Source, transaction client.Transaction) {
	observation := &record.Observation{
		Call: call, Source: source, ID: transaction.ID, Status: string(transaction.Status), Group: transaction.Group,
		Timestamp: transaction.Timestamp, Code: transaction.ErrorCode, Error: transaction.ErrorMessage,
		ReleasePending: transaction.ReleasePending,
	}
	for _, request := range transaction.SentRequests {
		observation.SentKeys = append(observation.SentKeys, request.IdempotencyKey)
	}
	w.decodeIfPresent(transaction.Result, &observation.Result)
	if audit := transaction.Audit; audit != nil {
		var input schema.Input
		w.decodeIfPresent(apipayload.GetBytes(audit.Input), &input)
		observation.Audit = &record.Audit{Attempt: input.Attempt, Deployment: audit.Deployment, Record: audit.Record, Hash: audit.Hash, Attesters: audit.Attesters}
	}
	w.writer.Append(record.Event{Observation: observation})
}

// lookUpTransactions records the states of ids.
func (w *Workload) lookUpTransactions(via route, source record.Source, ids ...string) (transactions []client.Transaction, err error) {
	call := via.measureCall(func(ctx context.Context) { transactions, err = via.api.LookupWithAudit(ctx, ids...) })
	for _, transaction := range transactions {
		w.recordTransaction(call, source, transaction)
	}
	return transactions, err
}

// waitForOutcome records and returns the answer to one Wait. Its status is empty if the call failed.
func (w *Workload) waitForOutcome(via route, id string) (transaction client.Transaction) {
	var err error
	call := via.measureCall(func(ctx context.Context) { transaction, err = via.api.Wait(ctx, id) })
	if errors.Is(err, client.ErrNotFound) {
		transaction, err = client.Transaction{ID: id, Status: client.StatusNotFound}, nil
	}
	if err != nil {
		return client.Transaction{}
	}
	w.recordTransaction(call, record.Query, transaction)
	return transaction
}

// readKeys records and returns one read.
func (w *Workload) readKeys(via route, keys []schema.Key, final bool) *record.Read {
	var readKeys []client.ReadKey
	for _, key := range keys {
		readKeys = append(readKeys, convertReadKey(key))
	}
	var snapshot client.Snapshot
	var err error
	call := via.measureCall(func(ctx context.Context) { snapshot, err = via.api.Read(ctx, readKeys...) })
	read := &record.Read{Call: call, Keys: keys, Timestamp: snapshot.Timestamp, Final: final}
	if err != nil {
		read.Error = err.Error()
	}
	for _, value := range snapshot.Values {
		if len(value.Value) > 0 {
			var sequence schema.Sequence
			w.reportError(value.Value.Decode(&sequence))
			value.Amount = sequence.Count
		}
		read.Values, read.Groups = append(read.Values, value.Amount), append(read.Groups, value.Group)
	}
	w.writer.Append(record.Event{Read: read})
	return read
}
