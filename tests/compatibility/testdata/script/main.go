// Command script interprets its input as a list of SDK calls, and returns their answers. It must build with the SDK of
// every release.
package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
)

// programName is set by the linker, so that one source gives several deployments.
var programName = "script"

// isFixed is set by the linker for a build to which a held transaction can migrate.
var isFixed string

var (
	balances  = reprise.NewCounter("balances")
	documents = reprise.NewMap[string, string]("documents").WithLockTimeout(100 * time.Hour)
	orders    = reprise.NewChannel[string]("orders")
	events    = reprise.NewTopic[string]("events")
	endpoints = map[string]reprise.Endpoint[string, string]{
		"idempotent":     reprise.NewEndpoint[string, string]("idempotent"),
		"non-idempotent": reprise.NewEndpoint[string, string]("non-idempotent"),
	}
)

// runScript executes the calls in script, which are separated by semicolons.
func runScript(tx *reprise.Tx, script string) (string, error) {
	var answers []string
	for call := range strings.SplitSeq(script, ";") {
		words := strings.Fields(call)
		answer, err := runCall(tx, words[0], words[1:])
		if err != nil {
			return "", err
		}
		if answer != "" {
			answers = append(answers, answer)
		}
	}
	return strings.Join(answers, " "), nil
}

func runCall(tx *reprise.Tx, name string, arguments []string) (answer string, err error) {
	switch name {
	case "add": // KEY AMOUNT
		err = balances.Add(tx, arguments[0], parseAmount(arguments[1]))
	case "transfer": // SOURCE DESTINATION AMOUNT
		reservation, err := balances.Reserve(tx, arguments[0], parseAmount(arguments[2]))
		if err != nil {
			return "", err
		}
		return "", reservation.Transfer(arguments[1], reservation.GetRemaining())
	case "get": // KEY
		answer, _, err = documents.Get(tx, arguments[0])
	case "set": // KEY VALUE
		err = documents.Set(tx, arguments[0], arguments[1])
	case "set-within": // TIMEOUT KEY VALUE
		err = documents.WithLockTimeout(parseDuration(arguments[0])).Set(tx, arguments[1], arguments[2])
	case "append": // KEY SUFFIX
		value, _, err := documents.GetForUpdate(tx, arguments[0])
		return "", errors.Join(err, documents.Set(tx, arguments[0], value+arguments[1]))
	case "delete": // KEY
		err = documents.Delete(tx, arguments[0])
	case "select": // CASE...
		answer = runSelect(tx, arguments)
	case "send": // KEY VALUE
		orders.Key(arguments[0]).Send(tx, arguments[1])
	case "publish": // KEY VALUE
		events.Key(arguments[0]).Publish(tx, arguments[1])
	case "sleep": // DURATION
		tx.Sleep(parseDuration(arguments[0]))
	case "fetch": // ENDPOINT BEHAVIOR
		answer, err = endpoints[arguments[0]].Fetch(tx, tx.ID()+" "+strings.Join(arguments, " "))
	case "start": // ID SCRIPT
		tx.Start(reprise.StartRequest{ID: arguments[0], Program: "script", Input: joinNestedScript(arguments[1:])})
	case "all", "first": // SCRIPT | SCRIPT...
		return runBranches(tx, strings.Split(joinNestedScript(arguments), "|"), name == "all")
	case "draw":
		tx.Now()
		tx.Random()
	case "disable-cancellation":
		tx.DisableCancellation()
	case "fail": // CODE
		err = reprise.Errorf(arguments[0], "the script fails")
	case "hold":
		tx.HoldOnPanic()
		if isFixed == "" {
			panic("the script panics")
		}
		tx.Sleep(100 * time.Hour)
	default:
		panic("unknown call " + name)
	}
	return answer, err
}

// joinNestedScript returns a script whose calls are separated by commas in words.
func joinNestedScript(words []string) string {
	return strings.ReplaceAll(strings.Join(words, " "), ",", ";")
}

// runSelect takes cases of the forms channel:KEY, filtered:KEY, topic:KEY and after:DURATION.
func runSelect(tx *reprise.Tx, arguments []string) string {
	message := reprise.Message[string]{Value: "timeout"}
	var cases []reprise.Case
	for _, argument := range arguments {
		switch kind, value, _ := strings.Cut(argument, ":"); kind {
		case "channel":
			cases = append(cases, orders.Key(value).Into(&message))
		case "filtered":
			cases = append(cases, orders.Key(value).From("auditor").Where("priority", "high").Into(&message))
		case "topic":
			cases = append(cases, events.Key(value).Into(&message))
		default:
			cases = append(cases, reprise.After(parseDuration(value)))
		}
	}
	tx.Select(cases...)
	return message.Value
}

func runBranches(tx *reprise.Tx, scripts []string, waitsForAll bool) (string, error) {
	answers, finished := make([]string, len(scripts)), reprise.NewPrivateChannel[string](tx)
	for index, script := range scripts {
		tx.Go(func() (err error) {
			answers[index], err = runScript(tx, script)
			finished.Send(answers[index])
			return err
		})
	}
	if !waitsForAll {
		return finished.Receive(), nil
	}
	err := tx.Wait()
	return strings.Join(answers, " "), err
}

func parseAmount(text string) int64 {
	amount, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		panic(err)
	}
	return amount
}

func parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return duration
}

func main() { reprise.Serve(reprise.NewProgram(programName, runScript)) }
