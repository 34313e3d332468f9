// Command fetches serves programs that commit whatever their fetches return.
package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise"
)

type input struct {
	Endpoint string
	Timeout  time.Duration
	// ForbidsAbort leaves a request without a usable reply to an operator.
	ForbidsAbort bool
}

type quote struct {
	Price int    `json:"price"`
	Name  string `json:"name,omitempty"`
}

// The request is the transaction's ID.
var (
	endpoints = map[string]reprise.Endpoint[string, quote]{
		"once":       reprise.NewEndpoint[string, quote]("once"),
		"idempotent": reprise.NewEndpoint[string, quote]("idempotent"),
		"expiring":   reprise.NewEndpoint[string, quote]("expiring"),
	}
	notifications = reprise.NewEndpoint[string, struct{}]("notifications")
)

func callEndpoint(tx *reprise.Tx, in input) (string, error) {
	if !in.ForbidsAbort {
		tx.AllowAbort()
	}
	endpoint := endpoints[in.Endpoint]
	if in.Timeout > 0 {
		endpoint = endpoint.WithTimeout(in.Timeout)
	}
	var reply quote
	var err error
	if in.Endpoint == notifications.GetName() {
		_, err = notifications.Fetch(tx, tx.ID())
	} else {
		reply, err = endpoint.Fetch(tx, tx.ID())
	}
	if err == nil {
		return fmt.Sprint("price ", reply.Price), nil
	}
	if status, hasStatus := errors.AsType[*reprise.StatusError](err); hasStatus {
		return fmt.Sprint(reprise.GetErrorCode(err), " ", status.StatusCode), nil
	}
	return reprise.GetErrorCode(err), nil
}

// payAll repeats a request after ErrFetchFailed, which keeps its key. It returns the sum of the prices.
func payAll(tx *reprise.Tx, payees []string) (string, error) {
	total := 0
	for _, payee := range payees {
		reply, err := endpoints["once"].Fetch(tx, payee)
		for errors.Is(err, reprise.ErrFetchFailed) {
			reply, err = endpoints["once"].Fetch(tx, payee)
		}
		if err != nil {
			return "", err
		}
		total += reply.Price
	}
	return fmt.Sprint("total ", total), nil
}

// payInStages pays one payee in each stage.
func payInStages(tx *reprise.Tx, payees []string) (string, error) {
	result, err := payAll(tx, payees[:1])
	if err == nil && len(payees) > 1 {
		err = tx.Continue("pay-in-stages", payees[1:])
	}
	return result, err
}

// readLink returns a header of the reply, or nothing after an error.
func readLink(tx *reprise.Tx, _ struct{}) (string, error) {
	tx.AllowAbort()
	response, _ := notifications.FetchResponse(tx, tx.ID(), "Link")
	return response.Headers["Link"], nil
}

func main() {
	reprise.Serve(reprise.NewProgram("call", callEndpoint), reprise.NewProgram("pay", payAll),
		reprise.NewProgram("pay-in-stages", payInStages), reprise.NewProgram("read-link", readLink))
}
