// Command inspected serves programs that wait for each kind of operation, and programs that fill counters.
package main

import (
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

var (
	signals = reprise.NewChannel[int64]("signals")
	slots   = reprise.NewMap[string, int64]("slots")
	points  = reprise.NewCounter("points")
)

// await returns the first signal on key that has the sender "trusted" and the attribute color=green.
func await(tx *reprise.Tx, key string) (int64, error) {
	tx.Now()
	var signal reprise.Message[int64]
	tx.Select(signals.Key(key).From("trusted").Where("color", "green").Into(&signal), reprise.After(time.Hour))
	return signal.Value, nil
}

// lock holds an exclusive lock until it can store a signal.
func lock(tx *reprise.Tx, key string) (struct{}, error) {
	if _, _, err := slots.WithLockTimeout(time.Hour).GetForUpdate(tx, key); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, slots.Set(tx, key, signals.Key(tx.ID()).Receive(tx).Value)
}

// store sets slots, and deletes those with the value zero.
func store(tx *reprise.Tx, values map[string]int64) (struct{}, error) {
	for key, value := range reprise.SortByKey(values) {
		err := slots.Set(tx, key, value)
		if err == nil && value == 0 {
			err = slots.Delete(tx, key)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

func sleep(tx *reprise.Tx, _ struct{}) (struct{}, error) {
	tx.Sleep(time.Hour)
	return struct{}{}, nil
}

func hold(tx *reprise.Tx, value string) (struct{}, error) {
	tx.HoldOnPanic()
	panic(value)
}

type keyRange struct {
	First, Count int
	Amount       int64
}

// fill adds to the points whose keys are the numbers of a range.
func fill(tx *reprise.Tx, keys keyRange) (struct{}, error) {
	for number := range keys.Count {
		if err := points.Add(tx, strconv.Itoa(keys.First+number), keys.Amount); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

type movement struct {
	From, To string
	Amount   int64
}

func move(tx *reprise.Tx, m movement) (struct{}, error) {
	reservation, err := points.Reserve(tx, m.From, m.Amount)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, reservation.Transfer(m.To, m.Amount)
}

func main() {
	reprise.Serve(append(settlement.Programs,
		reprise.NewProgram("await", await), reprise.NewProgram("lock", lock), reprise.NewProgram("sleep", sleep),
		reprise.NewProgram("hold", hold), reprise.NewProgram("fill", fill), reprise.NewProgram("move", move),
		reprise.NewProgram("store", store))...)
}
