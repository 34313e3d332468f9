package compatibility

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// step is one call of the client with its expected answer. Exactly one of its pointers is set.
//
// A fixture stores the steps that check it, so a later release can change the scenario. These types are
// therefore a stored format: add fields, but change none.
type step struct {
	Start   *start   `json:"start,omitzero"`
	Message *message `json:"message,omitzero"`
	// IsDuplicate is the expected answer to Start or Message.
	IsDuplicate bool    `json:"duplicate,omitzero"`
	Cancel      *string `json:"cancel,omitzero"`
	// Migrate deploys a launcher, and moves every open transaction to it.
	Migrate     *migration   `json:"migrate,omitzero"`
	Transaction *transaction `json:"transaction,omitzero"`
	Value       *value       `json:"value,omitzero"`
}

type start struct {
	ID      string `json:"id"`
	Program string `json:"program"`
	Input   input  `json:"input"`
}

// input mirrors the input of the programs.
type input struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	Key    string `json:"key"`
}

// message is a proof, or without Sender an arrival.
type message struct {
	Key     string `json:"key"`
	Sender  string `json:"sender,omitzero"`
	Payload string `json:"payload"`
}

type migration struct {
	Launcher string `json:"launcher"`
}

// transaction is a state that the step waits for.
type transaction struct {
	ID     string        `json:"id"`
	Status client.Status `json:"status"`
	// WaitKind is the name of a reprisev1.WaitKind of an open transaction.
	WaitKind  string `json:"wait_kind,omitzero"`
	ErrorCode string `json:"error_code,omitzero"`
	// Result is JSON.
	Result string `json:"result,omitzero"`
	// Timestamp, if zero, is set from the answer. So a fixture stores the timestamps of its commits.
	Timestamp int64 `json:"timestamp,omitzero"`
}

// value is the balance of Account, or the JSON of the note at NoteKey.
type value struct {
	Account string `json:"account,omitzero"`
	Balance int64  `json:"balance,omitzero"`
	NoteKey string `json:"note_key,omitzero"`
	Note    string `json:"note,omitzero"`
}

func (c *runningCluster) runSteps(steps []step) {
	c.Helper()
	for index, step := range steps {
		if err := c.runStep(step); err != nil {
			c.Fatalf("step %d: %v", index, err)
		}
	}
}

func (c *runningCluster) runStep(s step) (err error) {
	switch {
	case s.Start != nil || s.Message != nil:
		return c.sendWrite(s)
	case s.Cancel != nil:
		_, err = c.client.Cancel(c.ctx, *s.Cancel)
		return err
	case s.Migrate != nil:
		return c.migrateTransactions([]byte(s.Migrate.Launcher), c.client.Deploy, client.MigrateOptions{})
	case s.Transaction != nil:
		return c.verifyTransaction(s.Transaction)
	default:
		return c.verifyValue(*s.Value)
	}
}

func (c *runningCluster) sendWrite(s step) (err error) {
	var result client.WriteResult
	if s.Start != nil {
		result, err = c.client.Start(c.ctx, client.StartRequest{ID: s.Start.ID, Program: s.Start.Program, Input: s.Start.Input, Deadline: limits.MaxDuration})
	} else {
		request := client.Message{ID: "m-1", Name: "arrivals", Key: []string{s.Message.Key}, Sender: "port", Payload: s.Message.Payload, TTL: limits.MaxDuration}
		send := c.client.Publish
		if s.Message.Sender != "" {
			send, request.Name, request.Sender, request.Attributes = c.client.Send, "proofs", s.Message.Sender, map[string]string{"class": "reefer"}
		}
		result, err = send(c.ctx, request)
	}
	if s.IsDuplicate && s.Message != nil && c.formatVersion == 2 && errors.Is(err, client.ErrAlreadyUsed) {
		return nil // That release has stored no digest of a message.
	}
	// A change of leader can turn a first write into a duplicate, but never the reverse.
	if err == nil && s.IsDuplicate && !result.Duplicate {
		return fmt.Errorf("start %+v or message %+v was accepted as new, expected a duplicate", s.Start, s.Message)
	}
	return err
}

func (c *runningCluster) migrateTransactions(launcher []byte, store func(context.Context, []byte) (client.Deployment, error), options client.MigrateOptions) error {
	deployment, err := store(c.ctx, launcher)
	if err != nil {
		return err
	}
	options.UnchangedTypes = true
	report, err := c.client.Migrate(c.ctx, deployment.ID, options)
	if err == nil && !options.DryRun && report.FailedCount > 0 {
		return fmt.Errorf("%d transactions do not replay: %v", report.FailedCount, report.Failures)
	}
	return err
}

func (c *runningCluster) verifyTransaction(expected *transaction) error {
	if expected.Status == client.StatusOpen {
		return c.waitUntilSuspended(expected.ID, expected.WaitKind)
	}
	finished, err := c.client.Wait(c.ctx, expected.ID)
	if err != nil {
		return fmt.Errorf("wait for %q: %w", expected.ID, err)
	}
	actual := transaction{ID: finished.ID, Status: finished.Status, ErrorCode: finished.ErrorCode, Timestamp: finished.Timestamp}
	if finished.Status == client.StatusCommitted {
		actual.Result = finished.Result.String()
	}
	expected.Timestamp = cmp.Or(expected.Timestamp, actual.Timestamp)
	if actual != *expected {
		return fmt.Errorf("the transaction is %+v (%s), expected %+v", actual, finished.ErrorMessage, *expected)
	}
	return nil
}

func (c *runningCluster) waitUntilSuspended(id, waitKind string) (err error) {
	c.pollUntilNoError(func() error {
		var description *reprisev1.TransactionDescription
		description, err = c.client.DescribeTransaction(c.ctx, id)
		if err != nil {
			return nil
		}
		summary := description.Summary
		if summary.EndTimeMicros != 0 {
			err = fmt.Errorf("transaction %q has ended as %v, expected that it is open", id, summary)
		} else if !slices.ContainsFunc(summary.WaitsFor, func(kind reprisev1.WaitKind) bool { return kind.String() == waitKind }) {
			return fmt.Errorf("transaction %q waits for %v, expected %s", id, summary.WaitsFor, waitKind)
		}
		return nil
	})
	return err
}

func (c *runningCluster) verifyValue(expected value) error {
	key := client.ReadKey{Counter: "accounts", Key: expected.Account}
	if expected.NoteKey != "" {
		key = client.ReadKey{Map: "notes", Key: expected.NoteKey}
	}
	snapshot, err := c.client.Read(c.ctx, key)
	if err != nil {
		return err
	}
	actual := value{Account: expected.Account, Balance: snapshot.Values[0].Amount, NoteKey: expected.NoteKey}
	if expected.NoteKey != "" {
		actual.Note = snapshot.Values[0].Value.String()
	}
	if actual != expected {
		return fmt.Errorf("the value is %+v, expected %+v", actual, expected)
	}
	return nil
}
