package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise"
)

var (
	berths = reprise.NewMap[string, int]("berths").WithLockTimeout(time.Microsecond)

	followUpPrograms = []reprise.Program{
		reprise.NewProgram("book", book), reprise.NewProgram("refund", refund), reprise.NewProgram("order", order), reprise.NewProgram("reserve-berth", reserveBerth),
		reprise.NewProgram("occupy", occupy), reprise.NewProgram("vacate", vacate),
	}
)

// book names the refund of the present leg in each stage. Only the first one waits.
func book(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "refund", Input: tx.GetStage()})
	if tx.GetStage() == 1 {
		proofs.Key(tx.ID()).Receive(tx)
	}
	return tx.GetStage(), tx.Continue("book", nil)
}

// refund reads the abort in its second stage, and starts a credit in another executable.
func refund(tx *reprise.Tx, leg int) (string, error) {
	if tx.GetStage() == 1 {
		return "", tx.Continue("refund", leg)
	}
	abort, _ := tx.GetParentAbort()
	tx.Start(reprise.StartRequest{ID: tx.ID() + "/credit", Program: "credit", Input: 7})
	return fmt.Sprintf("leg %d after %s in stage %d", leg, abort.ErrorCode, abort.Stage), nil
}

// order waits for a proof, and starts a credit. The second release passes the input of the child's second one.
func order(tx *reprise.Tx, _ struct{}) (int, error) {
	proofs.Key(tx.ID()).Receive(tx)
	credit := reprise.StartRequest{ID: tx.ID() + "/credit", Program: "credit", Input: 7}
	if isSecondRelease {
		credit.Input = "seven"
	}
	tx.Start(credit)
	return 0, nil
}

// reserveBerth waits for its abort. Its follow-up waits too.
func reserveBerth(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "order"})
	proofs.Key(tx.ID()).Receive(tx)
	return 0, nil
}

// serveChild serves "credit". Each release rejects the input of the others.
func serveChild(release string) {
	reprise.Serve(map[string]reprise.Program{"1": newCredit[int](), "2": newCredit[string](), "3": newCredit[bool]()}[release])
}

func newCredit[Input any]() reprise.Program {
	return reprise.NewProgram("credit", func(_ *reprise.Tx, input Input) (Input, error) { return input, nil })
}

// occupy locks keys until it aborts.
func occupy(tx *reprise.Tx, keys []string) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "vacate", Input: keys[0]})
	_, err := berths.GetManyForUpdate(tx, keys...)
	if err == nil {
		proofs.Key(tx.ID()).Receive(tx)
	}
	return 0, cmp.Or(err, reprise.Errorf("proof", "the transaction has got a proof, expected an abort"))
}

// vacate fails if its parent still has the lock of key.
func vacate(tx *reprise.Tx, key string) (int, error) { return 0, berths.Set(tx, key, 1) }
