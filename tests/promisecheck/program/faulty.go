package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// maxEffects is the documented limit MaxEffects.
const maxEffects = 10_000

// divergeBySlot is deliberately nondeterministic. Each diverging node computes its own mark and nonce,
// so no two of them agree.
func divergeBySlot(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	slot, err := getNodeSlot()
	if err != nil || !slices.Contains(input.DivergingSlots, slot) {
		return schema.Result{}, err
	}
	return schema.Result{Choice: schema.DivergentChoice, Nonce: int64(slot)}, marks.Add(tx, tx.ID(), int64(slot)+1)
}

// getNodeSlot returns the value of --slot on the command line of the node that started this worker.
func getNodeSlot() (int, error) {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", os.Getppid()))
	if err != nil {
		return 0, err
	}
	arguments := strings.FieldsFunc(string(commandLine), func(r rune) bool { return r == 0 || r == '=' })
	index := slices.Index(arguments, "--slot")
	if index < 0 || index == len(arguments)-1 {
		return 0, fmt.Errorf("the parent's command line %q has no --slot", arguments)
	}
	return strconv.Atoi(arguments[index+1])
}

// provokeAbort holds a reservation and then fails in the way that input.ExpectedCode names.
func provokeAbort(tx *reprise.Tx, input schema.Input) (schema.Result, error) {
	if _, err := accounts.Reserve(tx, input.Payer, input.Amount); err != nil {
		return schema.Result{}, err
	}
	switch input.ExpectedCode {
	case "cpu_limit":
		for count := int64(1); count != 0; {
			count++
		}
	case "stack_overflow":
		return schema.Result{Nonce: computeDepth(1)}, nil
	case "memory_limit":
		var blocks [][]byte
		for len(blocks) < 1<<20 {
			blocks = append(blocks, slices.Repeat([]byte{1}, 8<<20))
		}
	case "worker_crash":
		os.Exit(3)
	case "program_error":
		return schema.Result{}, errors.New("provoked by the input")
	case "overflow":
		return schema.Result{}, accounts.Add(tx, input.Payer, math.MaxInt64)
	case "limit_exceeded":
		for index := range maxEffects {
			if err := marks.Add(tx, fmt.Sprint(tx.ID(), "/", index), 1); err != nil {
				return schema.Result{}, err
			}
		}
		return schema.Result{}, nil // The transaction's own mark is one effect too many.
	}
	panic("provoked by the input")
}

func computeDepth(depth int64) int64 {
	if depth == 0 {
		return 0
	}
	return computeDepth(depth+1) + 1
}

// blockWorker stands for a computation. It uses no CPU time, which the nodes of one machine would compete for.
func blockWorker(milliseconds int64) { time.Sleep(time.Duration(milliseconds) * time.Millisecond) }
