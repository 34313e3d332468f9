// Command ordering serves programs whose results show the order of messages, timeouts and locks.
package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
)

// currencies is set by the linker for a later release.
var currencies = "EUR"

type proof struct{ Currency string }

func (p proof) Validate() error {
	if !strings.Contains(currencies, p.Currency) {
		return fmt.Errorf("the currency %s is unknown", p.Currency)
	}
	return nil
}

var (
	proofs = reprise.NewChannel[proof]("proofs")
	slots  = reprise.NewMap[string, int]("slots")
)

// waitSequence is a wait on each key in turn, each after Sleep.
type waitSequence struct {
	Keys           []string
	Timeout, Sleep time.Duration
}

// receiveProofs returns the sender of each message, or "timeout".
func receiveProofs(tx *reprise.Tx, waits waitSequence) (string, error) {
	var senders []string
	for _, key := range waits.Keys {
		if waits.Sleep > 0 {
			tx.Sleep(waits.Sleep)
		}
		message := reprise.Message[proof]{Sender: "timeout"}
		tx.Select(proofs.Key(key).Into(&message), reprise.After(waits.Timeout))
		senders = append(senders, message.Sender)
	}
	return strings.Join(senders, ","), nil
}

// lockSlots waits for a message on its own ID between two locks.
func lockSlots(tx *reprise.Tx, waits waitSequence) (string, error) {
	for index, key := range waits.Keys {
		if index > 0 {
			proofs.Key(tx.ID()).Receive(tx)
		}
		_, _, err := slots.WithLockTimeout(waits.Timeout).GetForUpdate(tx, key)
		if err != nil {
			return "", err
		}
	}
	return "locked", nil
}

// gatherProofs is receiveProofs with one branch for each key.
func gatherProofs(tx *reprise.Tx, waits waitSequence) (string, error) {
	senders := make([]string, len(waits.Keys))
	for index, key := range waits.Keys {
		tx.Go(func() (err error) {
			senders[index], err = receiveProofs(tx, waitSequence{Keys: []string{key}, Timeout: waits.Timeout})
			return err
		})
	}
	err := tx.Wait()
	return strings.Join(senders, ","), err
}

func main() {
	reprise.Serve(reprise.NewProgram("receive", receiveProofs), reprise.NewProgram("gather", gatherProofs), reprise.NewProgram("lock", lockSlots))
}
