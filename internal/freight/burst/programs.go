package burst

import (
	"crypto/sha256"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise"
)

const (
	completionsCounter = "burst-completions"
	childProgram       = "burst-child"
	lockTimeout        = time.Hour
)

var (
	completions = reprise.NewCounter(completionsCounter)
	locks       = reprise.NewMap[string, int]("burst-locks").WithLockTimeout(lockTimeout)
	signals     = reprise.NewTopic[struct{}]("burst-signals")

	sleepProgram = newProgram("burst-sleep", func(tx *reprise.Tx, in input) error {
		tx.Select(reprise.Until(in.ReleaseTime))
		return nil
	})
	holderProgram = newProgram("burst-holder", func(tx *reprise.Tx, in input) error {
		_, _, err := locks.GetForUpdate(tx, in.Key)
		tx.Select(reprise.Until(in.ReleaseTime))
		return err
	})
	readerProgram = newProgram("burst-reader", func(tx *reprise.Tx, in input) error {
		_, _, err := locks.Get(tx, in.Key)
		return err
	})
	publisherProgram = newProgram("burst-publisher", func(tx *reprise.Tx, in input) error {
		tx.Select(reprise.Until(in.ReleaseTime))
		for range in.Count {
			signals.Key(in.Key).Publish(tx, struct{}{})
		}
		return nil
	})
	subscriberProgram = newProgram("burst-subscriber", func(tx *reprise.Tx, in input) error {
		signals.Key(in.Key).Receive(tx)
		return nil
	})
	parentProgram = newProgram("burst-parent", func(tx *reprise.Tx, in input) error {
		tx.Select(reprise.Until(in.ReleaseTime))
		for index := range in.Count {
			tx.Start(reprise.StartRequest{ID: tx.ID() + "/" + strconv.Itoa(index), Program: childProgram, Input: in})
		}
		return nil
	})
	slowProgram = newProgram("burst-slow", func(_ *reprise.Tx, in input) error {
		var digest [sha256.Size]byte
		for range in.Count {
			digest = sha256.Sum256(digest[:])
		}
		return nil
	})
)

// Programs must be deployed for Run.
var Programs = []reprise.Program{
	sleepProgram, holderProgram, readerProgram, publisherProgram, subscriberProgram, parentProgram, slowProgram,
	newProgram(childProgram, func(*reprise.Tx, input) error { return nil }),
}

type input struct {
	// Key is that of the lock or the topic.
	Key         string    `json:"key"`
	CounterKey  string    `json:"counter_key"`
	ReleaseTime time.Time `json:"release_time"`
	// Count is the number of publications, children or hashes.
	Count int `json:"count"`
}

// newProgram returns a program that runs body, and counts its own commit.
func newProgram(name string, body func(*reprise.Tx, input) error) reprise.Program {
	return reprise.NewProgram(name, func(tx *reprise.Tx, in input) (struct{}, error) {
		if err := body(tx, in); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, completions.Add(tx, in.CounterKey, 1)
	})
}
