package trace

import (
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxTime limits at_ms and latency_ms. Longer deadlines are shortened to it.
const maxTime = Time(limits.MaxDuration / 1000)

var unmarshalOptions = json.RejectUnknownMembers(true)

// Scan calls consume for each line of a trace. An error names the line.
func Scan(reader io.Reader, consume func(*Event) error) error {
	return jsonl.Scan(reader, ParseLine, consume)
}

// ParseLine decodes and validates one line.
func ParseLine(text []byte, event *Event) error {
	var parser lineParser
	if err := json.Unmarshal(text, &parser.line, unmarshalOptions); err != nil {
		return describeJSONError(err)
	}
	parser.takeEvent(event)
	if parser.err != nil {
		return parser.err
	}
	if value := reflect.ValueOf(&parser.line).Elem(); !value.IsZero() {
		for field, fieldValue := range value.Fields() {
			if !fieldValue.IsZero() {
				name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				return fmt.Errorf("field %q does not apply to this %s line", name, event.Operation)
			}
		}
	}
	return nil
}

func describeJSONError(err error) error {
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		field := strings.TrimPrefix(string(semantic.JSONPointer), "/")
		switch {
		case errors.Is(err, json.ErrUnknownName):
			return fmt.Errorf("unknown field %.40q", field)
		case field == "":
			return errors.New("expected a JSON object")
		case semantic.GoType == reflect.TypeFor[Time]():
			return fmt.Errorf("field %q: %w", field, semantic.Err)
		case semantic.JSONValue != nil:
			return fmt.Errorf("field %q is %.40s, which is not a valid %s", field, semantic.JSONValue, semantic.GoType.Kind())
		default:
			return fmt.Errorf("field %q has the wrong JSON type; expected %s", field, semantic.GoType.Kind())
		}
	}
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d: %w", syntactic.ByteOffset+1, syntactic.Err)
	}
	return fmt.Errorf("invalid JSON: %w", err)
}

// lineParser moves fields from a line to an Event and keeps the first error. Each take function
// clears its field, so a field that is still set at the end does not belong to the operation.
type lineParser struct {
	line line
	err  error
}

func takeField[T any](field *T) T {
	var zero T
	value := *field
	*field = zero
	return value
}

func (p *lineParser) setError(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, arguments...)
	}
}

func (p *lineParser) takeEvent(event *Event) {
	l := &p.line
	event.Operation = Operation(strings.ToLower(string(takeField(&l.Operation))))
	switch event.Operation {
	case OperationAccount:
		event.Account = p.takeName("account", &l.Account)
		event.Balance = takeNumber(p, "balance", &l.Balance, math.MaxInt64)
		return
	case OperationFeed:
		event.Feed = p.takeFeedChange()
	case OperationContract:
		p.takeContract(event)
	case OperationProof:
		event.MessageID = p.takeName("id", &l.ID)
		event.Contract = p.takeName("contract", &l.Contract)
		event.Carrier = p.takeName("carrier", &l.Carrier)
		event.Document = p.takeDocument()
	case OperationArrival:
		event.MessageID = p.takeName("id", &l.ID)
		event.Voyage = p.takeName("voyage", &l.Voyage)
		event.Carrier = p.takeName("carrier", &l.Carrier)
	case OperationCancel:
		event.Contract = p.takeName("contract", &l.Contract)
	case OperationRead:
		event.Accounts = p.takeAccounts()
	case OperationResize:
		event.GroupCount = int(takeNumber(p, "groups", &l.GroupCount, keyspace.ShardCount))
		if event.GroupCount == 0 {
			p.setError(`field "groups" is 0; expected 1 to %d`, keyspace.ShardCount)
		}
	case OperationFault:
		event.Fault = p.takeFault()
	default:
		p.setError(`field "op" is %.40q; expected account, feed, contract, proof, arrival, cancel, read, fault or resize`, event.Operation)
	}
	event.At = takeNumber(p, "at_ms", &l.At, maxTime)
}

func (p *lineParser) takeContract(event *Event) {
	l := &p.line
	event.Contract = p.takeName("id", &l.ID)
	event.Shipper = p.takeName("shipper", &l.Shipper)
	event.Carrier = p.takeName("carrier", &l.Carrier)
	event.Lane = p.takeName("lane", &l.Lane)
	event.Base = takeNumber(p, "base", &l.Base, math.MaxInt64)
	event.FuelLitres = takeNumber(p, "fuel_litres", &l.FuelLitres, math.MaxInt64)
	event.Escrow = takeNumber(p, "escrow", &l.Escrow, math.MaxInt64)
	event.Deadline = min(takeNumber(p, "deadline_ms", &l.Deadline, Never), maxTime)
	event.Document = p.takeDocument()
	if l.Voyage != "" {
		event.Voyage = p.takeName("voyage", &l.Voyage)
	}
}

func (p *lineParser) takeDocument() string {
	document := takeField(&p.line.Document)
	if len(document) > MaxDocumentBytes {
		p.setError(`field "document" has %d bytes; the limit is %d`, len(document), MaxDocumentBytes)
	}
	return document
}

func (p *lineParser) takeFeedChange() *FeedChange {
	l := &p.line
	change := &FeedChange{ErrorPercent: takeField(&l.ErrorPercent)}
	if l.Latency != nil {
		change.Latency = new(takeNumber(p, "latency_ms", &l.Latency, maxTime))
	}
	if percent := change.ErrorPercent; percent == nil && change.Latency == nil {
		p.setError(`fields "latency_ms" and "error_percent" are both missing`)
	} else if percent != nil && (*percent < 0 || *percent > 100) {
		p.setError(`field "error_percent" is %v; expected 0 to 100`, *percent)
	}
	return change
}

func (p *lineParser) takeAccounts() []string {
	accounts := takeField(&p.line.Accounts)
	if len(accounts) == 0 || len(accounts) > limits.MaxReadKeys {
		p.setError(`field "accounts" has %d names; expected 1 to %d`, len(accounts), limits.MaxReadKeys)
	}
	for _, account := range accounts {
		p.takeName("accounts", &account)
	}
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

func (p *lineParser) takeFault() *Fault {
	l := &p.line
	fault := &Fault{Action: Action(strings.ToLower(string(takeField(&l.Action))))}
	switch fault.Action {
	case ActionKill, ActionPause:
		fault.Group = int(takeNumber(p, "group", &l.Group, math.MaxInt32))
		if l.Leader != nil {
			fault.Leader = *takeField(&l.Leader)
		}
		if l.Followers != nil {
			fault.Followers = int(takeNumber(p, "followers", &l.Followers, platform.GroupSize))
		}
		if l.Erase != nil && (fault.Action == ActionKill || !*l.Erase) {
			fault.Erase = *takeField(&l.Erase)
		}
		if fault.Leader && fault.Followers == platform.GroupSize {
			p.setError(`field "followers" is %d; a leader has %d followers`, fault.Followers, platform.GroupSize-1)
		}
	case ActionPartition:
		fault.Group = int(takeNumber(p, "group", &l.Group, math.MaxInt32))
		fault.Sizes = takeField(&l.Sizes)
		nodeCount := 0
		for _, size := range fault.Sizes {
			nodeCount += min(size, platform.GroupSize+1)
		}
		if nodeCount != platform.GroupSize || slices.Min(fault.Sizes) < 1 {
			p.setError(`field "sizes" is %v; expected positive sizes whose sum is %d`, fault.Sizes, platform.GroupSize)
		}
	case ActionRecover:
	default:
		p.setError(`field "action" is %.40q; expected kill, pause, partition or recover`, fault.Action)
	}
	return fault
}

func (p *lineParser) takeName(name string, field *string) string {
	value := takeField(field)
	if value == "" {
		p.setError("field %q is missing or empty", name)
	} else if len(value) > limits.MaxIDBytes {
		p.setError("field %q has %d bytes; the limit is %d", name, len(value), limits.MaxIDBytes)
	}
	return value
}

func takeNumber[T ~int64](p *lineParser, name string, field **T, maximum T) T {
	value := takeField(field)
	switch {
	case value == nil:
		p.setError("field %q is missing", name)
		return 0
	case *value < 0:
		p.setError("field %q is %v; the minimum is 0", name, *value)
	case *value > maximum:
		p.setError("field %q is %v; the limit is %v", name, *value, maximum)
	}
	return *value
}
