// Command program serves the programs of the link check.
package main

import (
	"errors"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

var (
	counts    = reprise.NewCounter("counts")
	versions  = reprise.NewMap[string, int64]("versions")
	messages  = reprise.NewChannel[string]("messages")
	events    = reprise.NewTopic[string]("events")
	endpoints = map[string]reprise.Endpoint[struct{}, schema.Receipt]{
		schema.HTTP1:      reprise.NewEndpoint[struct{}, schema.Receipt](schema.HTTP1),
		schema.HTTP2:      reprise.NewEndpoint[struct{}, schema.Receipt](schema.HTTP2),
		schema.Idempotent: reprise.NewEndpoint[struct{}, schema.Receipt](schema.Idempotent),
		schema.Limited:    reprise.NewEndpoint[struct{}, schema.Receipt](schema.Limited),
	}
)

func getFinalError(aborts bool) error {
	if aborts {
		return reprise.Errorf("requested", "the input requests an abort")
	}
	return nil
}

func incrementKeys(tx *reprise.Tx, input schema.Increment) (written []int64, err error) {
	if input.SharesLocks {
		_, err = versions.GetMany(tx, input.Keys...)
	} else if input.LocksTogether {
		_, err = versions.GetManyForUpdate(tx, input.Keys...)
	}
	if err != nil {
		return nil, err
	}
	for _, key := range input.Keys {
		version, _, err := versions.GetForUpdate(tx, key)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(versions.Set(tx, key, version+1), counts.Add(tx, schema.GetCounterKey(key), 1)); err != nil {
			return nil, err
		}
		written = append(written, version+1)
	}
	if input.ChildID != "" {
		tx.Start(reprise.StartRequest{ID: input.ChildID, Program: "count"})
	}
	return written, getFinalError(input.Aborts)
}

func countCommit(tx *reprise.Tx, _ string) (struct{}, error) {
	return struct{}{}, counts.Add(tx, tx.ID(), 1)
}

func produceMessage(tx *reprise.Tx, input schema.QueueOperation) (struct{}, error) {
	messages.Key(input.Key).Send(tx, input.Value)
	return struct{}{}, getFinalError(input.Aborts)
}

func consumeMessage(tx *reprise.Tx, input schema.QueueOperation) (string, error) {
	var message reprise.Message[string]
	tx.Select(messages.Key(input.Key).Into(&message), messages.Key("unused "+tx.ID()), reprise.After(200*time.Millisecond))
	return message.Value, getFinalError(input.Aborts)
}

func runRace(tx *reprise.Tx, race schema.Race) (isReceived bool, _ error) {
	cases := []reprise.Case{messages.Key(race.Key)}
	if race.IsTopic {
		cases[0] = events.Key(race.Key)
	}
	if !race.Cutoff.IsZero() {
		cases = append(cases, reprise.Until(race.Cutoff))
	}
	if race.Timeout != 0 {
		cases = append(cases, reprise.After(race.Timeout))
	}
	return tx.Select(cases...) == 0, nil
}

// holdLock commits on a message, and thereby releases its lock and publishes many times.
func holdLock(tx *reprise.Tx, backlog schema.Backlog) (struct{}, error) {
	err := versions.Set(tx, backlog.Key, 1)
	messages.Key(backlog.Key).Receive(tx)
	for index := range 1000 {
		events.Key(backlog.Key).Publish(tx, strconv.Itoa(index)+",")
	}
	return struct{}{}, err
}

func readAfterHolder(tx *reprise.Tx, backlog schema.Backlog) (result schema.BacklogResult, _ error) {
	tx.Go(func() (err error) {
		result.Version, _, err = versions.Get(tx, backlog.Key)
		return err
	})
	for range 3 {
		result.Publications += events.Key(backlog.Key).Receive(tx).Value
	}
	err := errors.Join(tx.Wait(), counts.Add(tx, schema.GetCounterKey(backlog.Key), 1))
	return result, err
}

func sendPayment(tx *reprise.Tx, payment schema.Payment) (schema.Receipt, error) {
	tx.AllowAbort()
	endpoint := endpoints[payment.Endpoint].WithMethod(payment.Method).WithPath(tx.ID())
	if payment.Timeout != 0 {
		endpoint = endpoint.WithTimeout(payment.Timeout)
	}
	response, err := endpoint.FetchResponse(tx, struct{}{}, "ETag")
	if err == nil && response.Headers["ETag"] != tx.ID() {
		err = reprise.Errorf("wrong_header", "the headers are %v", response.Headers)
	}
	if err != nil {
		return schema.Receipt{}, err
	}
	return response.Body, counts.Add(tx, tx.ID(), 1)
}

func main() {
	reprise.Serve(
		reprise.NewProgram("increment", incrementKeys), reprise.NewProgram("count", countCommit),
		reprise.NewProgram("produce", produceMessage), reprise.NewProgram("consume", consumeMessage),
		reprise.NewProgram("race", runRace), reprise.NewProgram("pay", sendPayment),
		reprise.NewProgram("hold", holdLock), reprise.NewProgram("read", readAfterHolder),
	)
}
