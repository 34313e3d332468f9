package token

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Action is the kind of call that a Scope allows.
type Action string

// The actions. Administer includes all others, and Inspect includes Read and Metrics.
const (
	Start      Action = "start"
	Send       Action = "send"
	Read       Action = "read"
	Cancel     Action = "cancel"
	Terminate  Action = "terminate"
	Metrics    Action = "metrics"
	Inspect    Action = "inspect"
	Backup     Action = "backup"
	Administer Action = "administer"
)

// The fields by which a scope can be limited.
const (
	fieldID      = "id"
	fieldProgram = "program"
	fieldSender  = "sender"
	fieldChannel = "channel"
	fieldTopic   = "topic"
	fieldCounter = "counter"
	fieldMap     = "map"
	fieldKey     = "key"
)

var fieldsByAction = map[Action][]string{
	Start:      {fieldProgram, fieldID},
	Send:       {fieldSender, fieldChannel, fieldTopic, fieldKey},
	Read:       {fieldID, fieldCounter, fieldMap, fieldKey},
	Cancel:     {fieldID},
	Terminate:  {fieldID},
	Metrics:    nil,
	Inspect:    nil,
	Backup:     nil,
	Administer: nil,
}

func (a Action) includesAction(other Action) bool {
	return a == other || a == Administer || a == Inspect && (other == Read || other == Metrics)
}

// Scope allows an action on the objects that match all of its limits.
//
// Invariant: a limit on a field that a request does not have matches nothing. So "read:id=c-*" allows no
// counter, and a field that only a later version knows cannot widen a scope.
type Scope struct {
	Action Action `json:"action"`
	// Limits maps a field to its exact value, or to a prefix followed by "*".
	Limits map[string]string `json:"limits,omitempty"`
}

// ParseScope parses the form ACTION or ACTION:FIELD=PATTERN,... A limit that contains a comma is quoted as in CSV.
func ParseScope(text string) (Scope, error) {
	action, limitsText, hasLimits := strings.Cut(strings.TrimSpace(text), ":")
	scope := Scope{Action: Action(strings.ToLower(action))}
	if hasLimits {
		reader := csv.NewReader(strings.NewReader(limitsText))
		reader.TrimLeadingSpace = true
		records, err := reader.ReadAll()
		if err != nil || len(records) != 1 {
			return Scope{}, fmt.Errorf("scope %q is not of the form ACTION:FIELD=PATTERN[,FIELD=PATTERN]", text)
		}
		scope.Limits = map[string]string{}
		for _, limit := range records[0] {
			field, pattern, _ := strings.Cut(limit, "=")
			field = strings.ToLower(field)
			if _, isRepeated := scope.Limits[field]; isRepeated {
				return Scope{}, fmt.Errorf("scope %q limits %s twice; use one scope for each value", text, field)
			}
			scope.Limits[field] = pattern
		}
	}
	if err := scope.validateFields(); err != nil {
		return Scope{}, fmt.Errorf("scope %q: %w", text, err)
	}
	return scope, nil
}

func (s Scope) validateFields() error {
	fields, isKnown := fieldsByAction[s.Action]
	if !isKnown {
		return fmt.Errorf("the action is %q, expected one of %q", s.Action, slices.Sorted(maps.Keys(fieldsByAction)))
	}
	for field, pattern := range s.Limits {
		switch {
		case !slices.Contains(fields, field):
			return fmt.Errorf("%s has no field %q; its fields are %q", s.Action, field, fields)
		case pattern == "" || strings.Contains(strings.TrimSuffix(pattern, "*"), "*"):
			return fmt.Errorf("%s is %q, expected a value, or a prefix followed by *", field, pattern)
		case !utf8.ValidString(pattern) || strings.ContainsFunc(pattern, unicode.IsControl) || strings.TrimRightFunc(pattern, unicode.IsSpace) != pattern:
			return fmt.Errorf("%s is %q, expected UTF-8 without a control character or a trailing space", field, pattern)
		}
	}
	if s.Action == Send && s.Limits[fieldSender] == "" {
		return fmt.Errorf("send requires sender=NAME, or sender=* for any sender")
	}
	for _, pair := range [][2]string{{fieldChannel, fieldTopic}, {fieldCounter, fieldMap}, {fieldID, fieldCounter}, {fieldID, fieldMap}, {fieldID, fieldKey}} {
		if s.Limits[pair[0]] != "" && s.Limits[pair[1]] != "" {
			return fmt.Errorf("no request has both %s and %s; use one scope for each", pair[0], pair[1])
		}
	}
	return nil
}

// String returns the form that ParseScope reads.
func (s Scope) String() string {
	if len(s.Limits) == 0 {
		return string(s.Action)
	}
	var limits []string
	for _, field := range slices.Sorted(maps.Keys(s.Limits)) {
		limits = append(limits, field+"="+s.Limits[field])
	}
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll([][]string{limits}) // A Builder does not fail.
	return string(s.Action) + ":" + strings.TrimSuffix(text.String(), "\n")
}

// Scopes allows what any of its elements allows. Its methods do not allocate.
type Scopes []Scope

type fieldValue struct{ field, value string }

func (s Scope) matchFields(values []fieldValue) bool {
	matchCount := 0
	for _, current := range values {
		if pattern, isLimited := s.Limits[current.field]; isLimited {
			prefix, isPrefix := strings.CutSuffix(pattern, "*")
			if current.value == pattern || isPrefix && strings.HasPrefix(current.value, prefix) {
				matchCount++
			}
		}
	}
	return matchCount == len(s.Limits)
}

func (s Scopes) allowRequest(action Action, values ...fieldValue) bool {
	for _, scope := range s {
		if scope.Action.includesAction(action) && scope.matchFields(values) {
			return true
		}
	}
	return false
}

// AllowsAll reports whether action is allowed without any limit.
func (s Scopes) AllowsAll(action Action) bool { return s.allowRequest(action) }

// AllowsStart reports whether the transaction id may be started with program.
func (s Scopes) AllowsStart(program, id string) bool {
	return s.allowRequest(Start, fieldValue{fieldProgram, program}, fieldValue{fieldID, id})
}

// AllowsSend reports whether sender may send to channel. A limit on the key applies to its first part.
func (s Scopes) AllowsSend(sender, channel string, key []string) bool {
	return s.allowMessage(sender, fieldValue{fieldChannel, channel}, key)
}

// AllowsPublication is like AllowsSend for a topic.
func (s Scopes) AllowsPublication(sender, topic string, key []string) bool {
	return s.allowMessage(sender, fieldValue{fieldTopic, topic}, key)
}

func (s Scopes) allowMessage(sender string, name fieldValue, key []string) bool {
	var firstPart string
	if len(key) > 0 {
		firstPart = key[0]
	}
	return s.allowRequest(Send, fieldValue{fieldSender, sender}, name, fieldValue{fieldKey, firstPart})
}

// AllowsCancellation reports whether the transaction id may be cancelled.
func (s Scopes) AllowsCancellation(id string) bool {
	return s.allowRequest(Cancel, fieldValue{fieldID, id})
}

// AllowsTermination reports whether the transaction id may be terminated.
func (s Scopes) AllowsTermination(id string) bool {
	return s.allowRequest(Terminate, fieldValue{fieldID, id})
}

// AllowsLookup reports whether the status and the result of the transaction id may be read.
func (s Scopes) AllowsLookup(id string) bool { return s.allowRequest(Read, fieldValue{fieldID, id}) }

// AllowsCounterRead reports whether key of counter may be read.
func (s Scopes) AllowsCounterRead(counter, key string) bool {
	return s.allowRequest(Read, fieldValue{fieldCounter, counter}, fieldValue{fieldKey, key})
}

// AllowsMapRead reports whether key of the map name may be read.
func (s Scopes) AllowsMapRead(name, key string) bool {
	return s.allowRequest(Read, fieldValue{fieldMap, name}, fieldValue{fieldKey, key})
}
