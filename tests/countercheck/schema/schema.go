// Package schema has the input and the result of the counter check's program.
package schema

import "time"

// The names of the program, its counter, its map and an endpoint that echoes each request.
// The map has the one key VersionKey, which no counter has.
const (
	Program    = "apply"
	Counter    = "balances"
	Map        = "versions"
	Endpoint   = "echo"
	VersionKey = "version"
)

// Operation is executed in the order of its fields.
type Operation struct {
	// ReadKey, unless empty, is read without a lock.
	ReadKey string
	// Source, unless empty, is the key on which Reserved is reserved, and from which Withdrawn is subtracted.
	Source              string
	Reserved, Withdrawn int64
	Sleep               time.Duration
	// FetchedKey, unless empty, is sent to the endpoint, and the key in the reply gets a credit of 1.
	FetchedKey string
	// LoopsOnOtherReply makes the program loop forever unless that reply is FetchedKey.
	LoopsOnOtherReply bool
	Credits           map[string]int64
	// IncrementsVersion takes a lock, so that the transaction has to prepare.
	IncrementsVersion bool
	// Child is started under the ID from GetChildID. NextStage continues the transaction.
	Child, NextStage *Operation
	Aborts           bool
}

// Result describes one stage.
type Result struct {
	Deltas     map[string]int64
	ReadAmount int64
}

// GetChildID returns the ID of Operation.Child.
func GetChildID(parentID string) string { return parentID + "-child" }
