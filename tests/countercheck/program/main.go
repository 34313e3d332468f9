// Command program serves the program of the counter check.
package main

import (
	"errors"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

var (
	balances = reprise.NewCounter(schema.Counter)
	versions = reprise.NewMap[string, int64](schema.Map)
	echo     = reprise.NewEndpoint[string, string](schema.Endpoint)
)

func applyOperation(tx *reprise.Tx, operation schema.Operation) (result schema.Result, err error) {
	result.Deltas = map[string]int64{}
	if operation.ReadKey != "" {
		result.ReadAmount = balances.Get(tx, operation.ReadKey)
	}
	if operation.Source != "" {
		reservation, reserveErr := balances.Reserve(tx, operation.Source, operation.Reserved)
		if reserveErr != nil {
			return result, reserveErr
		}
		err, result.Deltas[operation.Source] = reservation.Withdraw(operation.Withdrawn), -operation.Withdrawn
	}
	if operation.Sleep > 0 {
		tx.Sleep(operation.Sleep)
	}
	if operation.FetchedKey != "" {
		key, fetchErr := echo.Fetch(tx, operation.FetchedKey)
		if fetchErr != nil {
			return result, fetchErr
		}
		for operation.LoopsOnOtherReply && key != operation.FetchedKey {
			result.ReadAmount++
		}
		err = errors.Join(err, balances.Add(tx, key, 1))
		result.Deltas[key]++
	}
	for key, amount := range reprise.SortByKey(operation.Credits) {
		err = errors.Join(err, balances.Add(tx, key, amount))
		result.Deltas[key] += amount
	}
	if operation.IncrementsVersion {
		version, _, lockErr := versions.GetForUpdate(tx, schema.VersionKey)
		err, result.Deltas[schema.VersionKey] = errors.Join(err, lockErr, versions.Set(tx, schema.VersionKey, version+1)), 1
	}
	if operation.Child != nil {
		tx.Start(reprise.StartRequest{ID: schema.GetChildID(tx.ID()), Program: schema.Program, Input: operation.Child})
	}
	if operation.Aborts {
		return result, reprise.Errorf("requested", "the input requests an abort")
	}
	if err == nil && operation.NextStage != nil {
		err = tx.Continue(schema.Program, operation.NextStage)
	}
	return result, err
}

func main() { reprise.Serve(reprise.NewProgram(schema.Program, applyOperation)) }
