package reprise_test

import (
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestIDAndNowComeFromTask(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) { return tx.ID() + " " + tx.Now().String(), nil })
	x.Answer(0, &programpb.Choice{Number: 86_400_000_001})
	x.RequireCommit("tx-1 1970-01-02 00:00:00.000001 +0000 UTC")
}

func TestDisableCancellationAppliesFromItsStep(t *testing.T) {
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		tx.Sleep(time.Second)
		tx.DisableCancellation()
		tx.Sleep(time.Second)
		return nil, nil
	})
	requireEqual(t, x.LastStep.CancellationDisabled, false)
	x.Answer(0, newTimeout())
	requireEqual(t, x.LastStep.CancellationDisabled, true)
}

func TestReturnedErrorAbortsWithOutermostCode(t *testing.T) {
	for code, err := range map[string]error{
		"program_error":      errors.New("text"),
		"insufficient_funds": fmt.Errorf("text: %w", reprise.ErrInsufficientFunds),
		"outer":              reprise.Errorf("outer", "text: %w", reprise.ErrInsufficientFunds),
	} {
		startProgram(t, func(tx *reprise.Tx) (any, error) {
			_ = balances.Add(tx, "a", 1)
			return "ignored", err
		}).RequireAbort(code, "text")
	}
	x := startProgram(t, func(*reprise.Tx) (any, error) { return nil, reprise.Errorf("", "\xff%s", strings.Repeat("é", 5000)) })
	x.RequireAbort("program_error")
	if message := x.Completion.ErrorMessage; len(message) > 4096 || !utf8.ValidString(message) {
		t.Fatalf("message has %d bytes; valid UTF-8: %v", len(message), utf8.ValidString(message))
	}
}

func TestInvalidArgumentsAndLimitsAbort(t *testing.T) {
	const invalid, exceeded = "invalid_argument", "limit_exceeded"
	longText, longDuration := strings.Repeat("x", 257), time.Duration(math.MaxInt64)
	texts := reprise.NewChannel[any]("texts")
	for _, test := range []struct {
		code, expectedText string
		call               func(*reprise.Tx)
	}{
		{exceeded, "257, above the limit MaxIDBytes = 256", func(tx *reprise.Tx) { balances.Get(tx, longText) }},
		{invalid, "not valid UTF-8", func(tx *reprise.Tx) { _ = stock.Delete(tx, "a\xffb") }},
		{exceeded, "9, above the limit MaxKeyParts = 8", func(tx *reprise.Tx) { tx.Select(orders.Key(make([]string, 9)...)) }},
		{exceeded, "MaxIDBytes", func(tx *reprise.Tx) { orders.Key(longText).Send(tx, order{}) }},
		{invalid, "sender is empty", func(tx *reprise.Tx) { tx.Select(orders.Key("a").From("")) }},
		{invalid, "attribute name is empty", func(tx *reprise.Tx) { tx.Select(orders.Key("a").Where("", "")) }},
		{invalid, "no case", func(tx *reprise.Tx) { tx.Select() }},
		{invalid, "case 0 is uninitialized", func(tx *reprise.Tx) { tx.Select(reprise.Receiver[int]{}) }},
		{exceeded, "65, above the limit MaxSelectCases = 64", func(tx *reprise.Tx) { tx.Select(slices.Repeat([]reprise.Case{orders.Key("a")}, 65)...) }},
		{exceeded, "MaxDuration", func(tx *reprise.Tx) { tx.Sleep(longDuration) }},
		{exceeded, "MaxDuration", func(tx *reprise.Tx) { texts.Key("a").Send(tx, 1, reprise.WithTTL(longDuration)) }},
		{exceeded, "MaxConsumers", func(tx *reprise.Tx) { texts.Key("a").Send(tx, 1, reprise.WithConsumers(1<<20+1)) }},
		{invalid, "minimum of 1", func(tx *reprise.Tx) { texts.Key("a").Send(tx, 1, reprise.WithConsumers(0)) }},
		{invalid, "not to topics", func(tx *reprise.Tx) { prices.Key("a").Publish(tx, 1, reprise.WithConsumers(2)) }},
		{invalid, "cannot encode the message", func(tx *reprise.Tx) { texts.Key("a").Send(tx, func() {}) }},
		{invalid, "transaction ID is empty", func(tx *reprise.Tx) { tx.Start(reprise.StartRequest{Program: "p"}) }},
		{exceeded, "65541, above the limit MaxPayloadBytes = 65536", func(tx *reprise.Tx) { texts.Key("a").Send(tx, make([]byte, 65536)) }},
		{exceeded, "MaxPayloadBytes", func(tx *reprise.Tx) { _, _ = supplier.Fetch(tx, map[string]int{strings.Repeat("x", 65536): 1}) }},
		{exceeded, "17, above the limit MaxAttributes = 16", func(tx *reprise.Tx) {
			receiver := orders.Key("a").Receiver
			for index := range 17 {
				receiver = receiver.Where(fmt.Sprint(index), "")
			}
			tx.Select(receiver)
		}},
		{exceeded, "10001, above the limit MaxEffects = 10000", func(tx *reprise.Tx) {
			for index := 0; ; index++ {
				_ = balances.Add(tx, fmt.Sprint(index), 1)
			}
		}},
		{exceeded, "MaxEffectBytes = 1048576", func(tx *reprise.Tx) {
			for range 20 {
				texts.Key("a").Send(tx, make([]byte, 60_000))
			}
		}},
		{exceeded, "MaxEffectBytes = 1048576", func(tx *reprise.Tx) {
			for {
				texts.Key("a").Send(tx, make([]byte, 60_000))
			}
		}},
		{exceeded, "operations in bytes", func(tx *reprise.Tx) {
			for range 20 {
				tx.Go(func() error { _, err := supplier.Fetch(tx, map[string]int{strings.Repeat("x", 60_000): 1}); return err })
			}
			_ = tx.Wait()
		}},
		{exceeded, "number of operations is 10001, above the limit MaxOperations = 10000", func(tx *reprise.Tx) {
			for {
				tx.Go(func() error { tx.Now(); return nil })
				tx.Go(func() error { return errRefused })
				_ = tx.Wait()
			}
		}},
		{exceeded, "live branches is 10001", func(tx *reprise.Tx) {
			for {
				tx.Go(func() error { return nil })
			}
		}},
		{exceeded, "private channel is 10001", func(tx *reprise.Tx) {
			for channel := reprise.NewPrivateChannel[int](tx); ; {
				channel.Send(1)
			}
		}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			startProgram(t, func(tx *reprise.Tx) (any, error) {
				defer func() { _ = recover() }() // The abort must not depend on the program.
				test.call(tx)
				return nil, nil
			}).RequireAbort(test.code, test.expectedText)
		})
	}
	startProgram(t, func(*reprise.Tx) (any, error) { return make([]byte, 1<<16), nil }).RequireAbort(exceeded, "result")
}

func TestInvalidDeclarationPanics(t *testing.T) {
	for _, name := range []string{"", "a\xff", strings.Repeat("x", 129)} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("NewCounter(%q) did not panic", name)
				}
			}()
			reprise.NewCounter(name)
		}()
	}
}

func TestSDKLinksNoneOfTheServer(t *testing.T) {
	const module = "github.com/gendry-freight/reprise"
	allowedPackages := []string{
		"", "/abortcode", "/internal/program/execution", "/internal/format/keyspace", "/internal/format/limits",
		"/internal/format/payload", "/internal/format/pb/programpb", "/internal/format/programtext", "/internal/format/wire",
		"/internal/program/worker", "/internal/program/worker/protocol", "/internal/format/httpstatus", "/internal/format/httprequest",
	}
	forbiddenPrefixes := []string{"net/http", "go.etcd.io/", "github.com/cockroachdb/", "connectrpc.com/", "github.com/valyala/"}
	output, err := exec.Command("go", "list", "-deps", module).Output()
	if err != nil {
		t.Fatal(err)
	}
	for dependency := range strings.FieldsSeq(string(output)) {
		suffix, isOwn := strings.CutPrefix(dependency, module)
		isForbidden := slices.ContainsFunc(forbiddenPrefixes, func(prefix string) bool { return strings.HasPrefix(dependency, prefix) })
		if isForbidden || isOwn && !slices.Contains(allowedPackages, suffix) {
			t.Errorf("the SDK depends on %s", dependency)
		}
	}
}
