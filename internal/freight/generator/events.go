package generator

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const maxGroupRange = 4096

// ParseEvents parses "TIME,ACTION,FIELD=VALUE,...", where ACTION is "feed", "resize" or a fault's action, and
// the fields are those of the trace line. A field without a value is true, "sizes" has the form "2+3",
// and "group" may be a range such as "0-3", which gives one event per group.
func ParseEvents(text string) ([]trace.Event, error) {
	events, err := parseEventParts(strings.Split(strings.ToLower(strings.ReplaceAll(text, " ", "")), ","))
	if err != nil {
		return nil, fmt.Errorf("event %q: %w", text, err)
	}
	return events, nil
}

func parseEventParts(parts []string) ([]trace.Event, error) {
	at, err := durationtext.Parse(parts[0])
	if err != nil || len(parts) < 2 {
		return nil, fmt.Errorf("expected TIME,ACTION,FIELD=VALUE,... such as 5s,kill,group=0,leader")
	}
	fields := map[string]any{"at_ms": at.Milliseconds(), "op": trace.OperationFault, "action": parts[1]}
	if operation := trace.Operation(parts[1]); operation == trace.OperationFeed || operation == trace.OperationResize {
		fields["op"] = operation
		delete(fields, "action")
	}
	firstGroup, lastGroup := 0, 0
	for _, part := range parts[2:] {
		name, value, hasValue := strings.Cut(part, "=")
		switch {
		case !hasValue:
			value = "true"
		case name == "sizes":
			value = "[" + strings.ReplaceAll(value, "+", ",") + "]"
		case name == "group":
			firstGroup, lastGroup, err = parseGroupRange(value)
			if err != nil {
				return nil, err
			}
			value = strconv.Itoa(firstGroup)
		}
		if !json.Valid([]byte(value)) {
			return nil, fmt.Errorf("field %q is %q; expected a number, true or false", name, value)
		}
		fields[name] = json.RawMessage(value)
	}
	var events []trace.Event
	for group := firstGroup; group <= lastGroup; group++ {
		if group > firstGroup {
			fields["group"] = group
		}
		line, err := json.Marshal(fields)
		if err != nil {
			return nil, err
		}
		var event trace.Event
		if err := trace.ParseLine(line, &event); err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}

func parseGroupRange(text string) (first, last int, err error) {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || first > last || last >= maxGroupRange {
		return 0, 0, fmt.Errorf(`field "group" is %q; expected a group or a range such as 0-3, below %d`, text, maxGroupRange)
	}
	return first, last, nil
}
