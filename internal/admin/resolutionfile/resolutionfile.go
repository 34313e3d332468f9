// Package resolutionfile reads the JSON Lines files in which an operator answers unresolved requests.
package resolutionfile

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// Line is a listed request, to which the operator adds Action, Reply, Status and ReplyHeaders.
type Line struct {
	Transaction  string            `json:"transaction"`
	Key          string            `json:"key"`
	Attempt      string            `json:"attempt,omitempty"`
	Action       string            `json:"action,omitempty"`
	Reply        json.RawMessage   `json:"reply,omitempty"`
	Status       uint16            `json:"status,omitempty"`
	ReplyHeaders map[string]string `json:"reply_headers,omitempty"`

	// These fields only inform the operator.
	Endpoint      string            `json:"endpoint"`
	Method        string            `json:"method,omitempty"`
	Path          string            `json:"path,omitempty"`
	Headers       map[string]string `json:"headers,omitempty"`
	Body          json.RawMessage   `json:"body"`
	Operation     uint32            `json:"operation"`
	FirstSendTime time.Time         `json:"first_send_time,omitzero"`
	IsHeld        bool              `json:"held"`
	Cause         string            `json:"cause,omitempty"`
	IsInFlight    bool              `json:"in_flight,omitempty"`
	IsFromRestore bool              `json:"from_restore,omitempty"`
	IsInDoubt     bool              `json:"in_doubt,omitempty"`
	HasHeldID     bool              `json:"held_id,omitempty"`
	IsUnconfirmed bool              `json:"unconfirmed,omitempty"`

	// Number counts the lines of the file from 1.
	Number int `json:"-"`
}

// NewLine returns the line that lists request.
func NewLine(request client.UnresolvedRequest) Line {
	return Line{
		Transaction: request.TransactionID, Key: request.Key, Attempt: request.Attempt, Endpoint: request.Endpoint,
		Method: request.Method, Path: request.Path, Headers: request.Headers, Body: request.Body,
		Operation: request.Operation, FirstSendTime: request.FirstSendTime.UTC(), IsHeld: request.IsHeld, Cause: request.Cause,
		IsInFlight: request.IsInFlight, IsFromRestore: request.IsFromRestore, IsInDoubt: request.IsInDoubt, HasHeldID: request.HasHeldID,
		IsUnconfirmed: request.IsUnconfirmed,
	}
}

// ToResolution returns the answer in l.
func (l Line) ToResolution() client.Resolution {
	return client.Resolution{
		TransactionID: l.Transaction, Key: l.Key, Attempt: l.Attempt, Action: client.ResolutionAction(strings.ToLower(l.Action)),
		Reply: l.Reply, HTTPStatus: int(l.Status), Headers: l.ReplyHeaders,
	}
}

// Read returns the lines of source that are not blank. It fails unless each is a valid answer to a distinct request.
func Read(source io.Reader) ([]Line, error) {
	numbersByKey := map[string]int{}
	return textfile.ReadJSONLines(source, func(line *Line, number int) error {
		if earlier := numbersByKey[line.Key]; earlier != 0 {
			return fmt.Errorf("line %d has already answered the key %q", earlier, line.Key)
		}
		line.Number, numbersByKey[line.Key] = number, number
		return line.ToResolution().Validate()
	})
}
