// Command loads serves programs whose short commands name large values, records and messages.
package main

import (
	"fmt"

	"github.com/gendry-freight/reprise"
)

const documentBytes = 60_000

var (
	documents = reprise.NewUnlockedMap[string, []byte]("documents")
	locked    = reprise.NewMap[string, []byte]("locked")
	mailboxes = reprise.NewChannel[[]byte]("mailboxes")
)

// job names the documents from First on, and a key of mailboxes.
type job struct {
	First, Count int
	Mailbox      string
}

func (j job) listKeys() (keys []string) {
	for index := range j.Count {
		keys = append(keys, fmt.Sprint(j.First+index))
	}
	return keys
}

// newProgram returns a program that calls visit for each document in a branch of its own, and returns the sum of the results.
// It then receives from the mailbox if awaitsMessage is set.
func newProgram(name string, awaitsMessage bool, visit func(tx *reprise.Tx, j job, key string) (int, error)) reprise.Program {
	return reprise.NewProgram(name, func(tx *reprise.Tx, j job) (total int, err error) {
		for _, key := range j.listKeys() {
			tx.Go(func() error {
				byteCount, err := visit(tx, j, key)
				total += byteCount
				return err
			})
		}
		if err = tx.Wait(); err == nil && awaitsMessage {
			mailboxes.Key(j.Mailbox).Receive(tx)
		}
		return total, err
	})
}

func newDocument(key string) []byte {
	return append([]byte(key), make([]byte, documentBytes-len(key))...)
}

func readDocument(tx *reprise.Tx, _ job, key string) (int, error) {
	document, _, err := documents.Get(tx, key)
	return len(document), err
}

func main() {
	reprise.Serve(
		newProgram("write", false, func(tx *reprise.Tx, _ job, key string) (int, error) {
			documents.Set(tx, key, newDocument(key))
			return 0, nil
		}),
		newProgram("delete", false, func(tx *reprise.Tx, _ job, key string) (int, error) {
			documents.Delete(tx, key)
			return 0, nil
		}),
		newProgram("read", false, readDocument), newProgram("read-and-wait", true, readDocument),
		newProgram("write-locked", false, func(tx *reprise.Tx, _ job, key string) (int, error) {
			return 0, locked.Set(tx, key, newDocument(key))
		}),
		newProgram("read-locked", false, func(tx *reprise.Tx, _ job, key string) (int, error) {
			document, _, err := locked.Get(tx, key)
			return len(document), err
		}),
		newProgram("send", false, func(tx *reprise.Tx, j job, key string) (int, error) {
			mailboxes.Key(j.Mailbox).Send(tx, newDocument(key))
			return 0, nil
		}),
		newProgram("receive", false, func(tx *reprise.Tx, j job, _ string) (int, error) {
			return len(mailboxes.Key(j.Mailbox).Receive(tx).Value), nil
		}),
	)
}
