package main

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise"
)

var (
	// A receiver of amendments rejects the invalid ones.
	amendments, invalidAmendments = reprise.NewChannel[string]("amendments"), reprise.NewChannel[int]("amendments")

	loopPrograms = []reprise.Program{
		reprise.NewProgram("listen", listen), reprise.NewProgram("amend", amend), reprise.NewProgram("crash", crash), reprise.NewProgram("retry", retry),
		reprise.NewProgram("book-slowly", bookSlowly), reprise.NewProgram("echo", func(_ *reprise.Tx, leg int) (int, error) { return leg, nil }),
	}
)

// listen is granted its proof in each stage, but continues before the branch has received it.
func listen(tx *reprise.Tx, _ struct{}) (int, error) {
	started := reprise.NewPrivateChannel[struct{}](tx)
	tx.Go(func() error {
		tx.Go(func() error { proofs.Key(tx.ID()).Receive(tx); return nil })
		tx.Now()
		started.Send(struct{}{})
		return nil
	})
	started.Receive()
	return tx.GetStage(), tx.Continue("listen", nil)
}

// amend receives one proof per stage. From the sixth on, it then rejects the message of the fifth.
func amend(tx *reprise.Tx, _ struct{}) (int, error) {
	proofs.Key(tx.ID()).Receive(tx)
	tx.Select(amendments.Key(tx.ID()), reprise.After(0))
	if tx.GetStage() == 5 {
		invalidAmendments.Key(tx.ID()).Send(tx, 1)
	}
	return tx.GetStage(), tx.Continue("amend", nil)
}

// crash ends its worker at the beginning of the second stage, or with the ID "crashing-first" at the end of the first.
func crash(tx *reprise.Tx, _ struct{}) (int, error) {
	if tx.GetStage() == 1 {
		tx.StartOnAbort(reprise.FollowUp{Program: "deposit", Input: 1})
	}
	if tx.GetStage() == 2 || tx.ID() == "crashing-first" {
		os.Exit(1) //reprise:ignore
	}
	return 1, tx.Continue("crash", nil)
}

// retry is its own follow-up, and aborts at once.
func retry(tx *reprise.Tx, _ struct{}) (int, error) {
	tx.StartOnAbort(reprise.FollowUp{Program: "retry"})
	return 0, errors.New("the attempt has failed")
}

// bookSlowly computes at the end of the first stage, and in the second before it names the follow-up for that one.
func bookSlowly(tx *reprise.Tx, _ struct{}) (int, error) {
	if tx.GetStage() == 1 {
		tx.StartOnAbort(reprise.FollowUp{Program: "echo", Input: 1})
		useCPUTime()
		return 1, tx.Continue("book-slowly", nil)
	}
	useCPUTime()
	tx.StartOnAbort(reprise.FollowUp{Program: "echo", Input: 2})
	proofs.Key(tx.ID()).Receive(tx)
	return 2, nil
}

// useCPUTime uses 60% of the limit of a step.
func useCPUTime() {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) //reprise:ignore
		return time.Duration(usage.Utime.Nano())           //reprise:ignore
	}
	for start := getCPUTime(); getCPUTime()-start < 600*time.Millisecond; {
		for range 1 << 20 {
		}
	}
}
