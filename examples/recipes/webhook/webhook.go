// Package webhook turns a carrier's signed HTTP callbacks into proofs for package contracts.
package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/gendry-freight/reprise/client"
)

// Gateway is the http.Handler for one carrier. It has no state, so any number can run.
type Gateway struct {
	Cluster *client.Client
	Carrier string
	Secret  []byte
}

// Event is the body of a callback.
type Event struct {
	ID       string `json:"id"`
	Shipment string `json:"shipment"`
	Leg      int    `json:"leg"`
}

// ServeHTTP acknowledges an event once it is durable.
func (g Gateway) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	event, err := g.readSignedEvent(request)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	_, err = g.Cluster.Send(request.Context(), client.Message{
		ID: event.ID, Name: "proofs", Recipient: event.Shipment, Sender: g.Carrier,
		Attributes: map[string]string{"leg": strconv.Itoa(event.Leg)},
	})
	switch {
	case err == nil: // Also for a repeated event.
	case errors.Is(err, client.ErrFailedPrecondition):
		http.Error(response, "the shipment has ended", http.StatusGone)
	case errors.Is(err, client.ErrInvalidArgument), errors.Is(err, client.ErrConflict):
		http.Error(response, err.Error(), http.StatusBadRequest)
	default:
		http.Error(response, "repeat the event", http.StatusServiceUnavailable)
	}
}

const maxEventBytes = 64 << 10

// readSignedEvent requires the hexadecimal HMAC-SHA256 of the body in the header Signature.
func (g Gateway) readSignedEvent(request *http.Request) (event Event, err error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxEventBytes))
	if err != nil {
		return event, err
	}
	expected := hmac.New(sha256.New, g.Secret)
	expected.Write(body)
	if signature, err := hex.DecodeString(request.Header.Get("Signature")); err != nil || !hmac.Equal(signature, expected.Sum(nil)) {
		return event, errors.New("the header Signature does not match the body")
	}
	if err := json.Unmarshal(body, &event); err != nil {
		return event, err
	}
	if event.Shipment == "" {
		return event, errors.New("shipment is empty")
	}
	return event, nil
}
