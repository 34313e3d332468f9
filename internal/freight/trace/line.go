package trace

import (
	"io"

	"github.com/gendry-freight/reprise/internal/freight/jsonl"
)

// line is the JSON form of an Event. Pointers tell an absent number from zero.
type line struct {
	At           *Time     `json:"at_ms,omitzero"`
	Operation    Operation `json:"op"`
	Account      string    `json:"account,omitzero"`
	Balance      *int64    `json:"balance,omitzero"`
	Latency      *Time     `json:"latency_ms,omitzero"`
	ErrorPercent *float64  `json:"error_percent,omitzero"`
	ID           string    `json:"id,omitzero"`
	Contract     string    `json:"contract,omitzero"`
	Shipper      string    `json:"shipper,omitzero"`
	Carrier      string    `json:"carrier,omitzero"`
	Lane         string    `json:"lane,omitzero"`
	Base         *int64    `json:"base,omitzero"`
	FuelLitres   *int64    `json:"fuel_litres,omitzero"`
	Escrow       *int64    `json:"escrow,omitzero"`
	Deadline     *Time     `json:"deadline_ms,omitzero"`
	Voyage       string    `json:"voyage,omitzero"`
	Document     string    `json:"document,omitzero"`
	Accounts     []string  `json:"accounts,omitzero"`
	Action       Action    `json:"action,omitzero"`
	Group        *int64    `json:"group,omitzero"`
	GroupCount   *int64    `json:"groups,omitzero"`
	Leader       *bool     `json:"leader,omitzero"`
	Followers    *int64    `json:"followers,omitzero"`
	Erase        *bool     `json:"erase,omitzero"`
	Sizes        []int     `json:"sizes,omitzero"`
}

// Write writes the events of source as JSON Lines.
func Write(writer io.Writer, source Source) error {
	encoder := jsonl.NewEncoder(writer)
	var encoded line
	err := source(func(event *Event) error {
		encoded = newLine(event)
		encoder.Encode(&encoded)
		return encoder.GetError()
	})
	if err != nil {
		return err
	}
	return encoder.Flush()
}

func newLine(event *Event) line {
	result := line{
		At: &event.At, Operation: event.Operation, Account: event.Account, ID: event.MessageID, Contract: event.Contract,
		Shipper: event.Shipper, Carrier: event.Carrier, Lane: event.Lane, Voyage: event.Voyage, Accounts: event.Accounts,
		Document: event.Document,
	}
	switch event.Operation {
	case OperationAccount:
		result.At, result.Balance = nil, &event.Balance
	case OperationFeed:
		result.Latency, result.ErrorPercent = event.Feed.Latency, event.Feed.ErrorPercent
	case OperationContract:
		result.ID, result.Contract = event.Contract, ""
		result.Base, result.FuelLitres, result.Escrow, result.Deadline = &event.Base, &event.FuelLitres, &event.Escrow, &event.Deadline
	case OperationResize:
		result.GroupCount = new(int64(event.GroupCount))
	case OperationFault:
		fault := event.Fault
		result.Action, result.Sizes = fault.Action, fault.Sizes
		if fault.Action != ActionRecover {
			result.Group = new(int64(fault.Group))
		}
		if fault.Action == ActionKill || fault.Action == ActionPause {
			result.Leader, result.Followers = &fault.Leader, new(int64(fault.Followers))
		}
		if fault.Action == ActionKill {
			result.Erase = &fault.Erase
		}
	}
	return result
}
