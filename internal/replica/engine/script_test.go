package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// TestScripts runs the files of testdata/scripts, one for each role. Each command is followed by entries until no group has work.
// The output lists the messages between groups, the new choices and the outcomes in their order.
//
// NAME@GROUP is an ID or a key of that group, and an ADDRESS is counter:KEY, map:KEY, channel:KEY or topic:KEY.
//
//	reset GROUP_COUNT [WORK_LIMIT]
//	start ID, step ID     The input has the lines of one step; see parseStep.
//	certify ID, cancel ID, terminate ID
//	send ADDRESS PAYLOAD [TTL]
//	check-starts GROUP [FAILURE_CODE]
//	advance DURATION
//	cut GROUP, heal       The chunks from and to that group wait in between.
//	allow BACKLOG_ALLOWANCE
//	get ADDRESS
//	elect GROUP           The first entry of a leader. The transactions of a group that has had none prepare.
//	intent HOME INTENT_ID The input has one address per line. An ID counts from the last reset of its stream.
//	floor HOME OWNER INTENT_ID
//	move KEY GROUP        It moves the shard of that key.
//	drain
//
// In the input of certify, a line "OWNER INTENT_ID" names an intent, and a line with an ID certifies that one in the same entry.
func TestScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := &script{}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			arguments := make([]string, 3)
			for i, argument := range data.CmdArgs {
				arguments[i] = argument.Key
			}
			s.output.Reset()
			s.runCommand(t, data.Cmd, arguments, data.Input)
			for s.runRound(); slices.ContainsFunc(s.states, s.hasWork); {
				s.runRound()
			}
			return s.output.String()
		})
	})
}

type script struct {
	*cluster
	output strings.Builder
	// names maps an ID to its NAME@GROUP, and recordLengths to the bytes of its record that have been printed.
	names         map[string]string
	recordLengths map[string]int
}

func (s *script) hasWork(state *State) bool {
	_, backlogAllowance := s.drawAllowances()
	return s.next[state.shared.Group].SizeVT() > 0 || state.HasDueTimer(s.time) || state.HasBacklog() && backlogAllowance > 0
}

func (s *script) runCommand(t *testing.T, command string, arguments []string, input string) {
	switch command {
	case "reset":
		*s = script{cluster: newCluster(t, s.parseNumber(arguments[0])), names: map[string]string{}, recordLengths: map[string]int{}}
		s.checksInvariants, s.applyEntry = true, s.applyAndPrint
		s.setWorkLimit(cmp.Or(s.parseNumber(arguments[1]), core.DefaultWorkLimit))
	case "send":
		address := s.parseAddress(arguments[0])
		entry := s.next[keyspace.GetOwner(address, len(s.states))]
		entry.Messages = []*enginepb.Message{{
			Content: &enginepb.MessageContent{Address: address, Payload: []byte(arguments[1])}, Ttl: s.parseDuration(arguments[2]),
		}}
	case "check-starts":
		group := s.parseNumber(arguments[0])
		for _, sequence := range s.states[group].ListStartChecks() {
			check := &enginepb.StartCheck{Sequence: sequence, FailureCode: arguments[1]}
			if check.FailureCode == "" {
				check.Deployment = 1
			}
			s.next[group].StartChecks = append(s.next[group].StartChecks, check)
		}
	case "advance":
		s.time += s.parseDuration(arguments[0])
	case "cut":
		s.isCutOff[s.parseNumber(arguments[0])] = true
	case "heal":
		clear(s.isCutOff)
	case "allow":
		s.drawAllowances = func() (control, backlog uint32) { return 100, uint32(s.parseNumber(arguments[0])) }
	case "elect", "intent", "floor", "move", "drain":
		s.runIntentCommand(command, arguments, input)
	case "get":
		address := s.parseAddress(arguments[0])
		if state := s.states[s.getShardMap().GetOwner(address)]; keyspace.GetKind(address) == keyspace.Counter {
			fmt.Fprintf(&s.output, "amount=%d reserved=%d\n", DecodeCounter(state.GetValue(address)), state.GetTentativeAmounts(address).Reserved)
		} else {
			fmt.Fprintf(&s.output, "%q\n", state.GetValue(address))
		}
	default:
		s.runTransactionCommand(command, s.parseKey(arguments[0]), input)
	}
}

func (s *script) runTransactionCommand(command, id, input string) {
	group := keyspace.GetHome(id, len(s.states))
	number, _ := s.states[group].FindTransactionNumber(id)
	switch entry := s.next[group]; command {
	case "start":
		entry.Starts = []*enginepb.Start{{Id: id, Deployment: 1, Duration: time.Hour.Microseconds(), Step: &enginepb.Step{Progress: s.parseStep(input, 0)}}}
	case "step":
		s.executeStep = func(t *Transaction) []byte { return s.parseStep(input, t.OperationCount) }
		entry.Steps = []*enginepb.Step{s.newStep(s.states[group].FindTransaction(number))}
	case "certify":
		entry.Decisions = s.parseDecisions(group, number, input)
	case "cancel":
		entry.Cancellations = []string{id}
	case "terminate":
		entry.Terminations = []string{id}
	default:
		s.Fatalf("the command %q is unknown", command)
	}
}

// parseStep accepts these operations and effects. The program returns if there is an effect, or the line "return".
//
//	reserve ADDRESS AMOUNT, read ADDRESS, lock ADDRESS shared|exclusive [TIMEOUT], select TIMEOUT ADDRESS...
//	add ADDRESS DELTA, write ADDRESS VALUE, send ADDRESS PAYLOAD, start ID
func (s *script) parseStep(input string, firstID uint32) []byte {
	step, completion := &programpb.Step{}, &programpb.Completion{Result: []byte("result")}
	addOperation := func(operation *programpb.Operation) {
		operation.Id, step.Operations = firstID+uint32(len(step.Operations)), append(step.Operations, operation)
	}
	addEffects := func(effects ...*programpb.Effect) {
		completion.Effects = append(completion.Effects, effects...)
		step.Completion = wire.Encode(completion)
	}
	for line := range strings.Lines(input) {
		switch words := append(strings.Fields(line), ""); words[0] {
		case "reserve":
			addOperation(&programpb.Operation{Kind: progress.OperationReserve, Address: s.parseAddress(words[1]), Amount: int64(s.parseNumber(words[2]))})
		case "read":
			addOperation(&programpb.Operation{Kind: progress.OperationRead, Address: s.parseAddress(words[1])})
		case "lock":
			addOperation(&programpb.Operation{
				Kind: progress.OperationLock, Address: s.parseAddress(words[1]), Exclusive: words[2] == "exclusive", Timeout: s.parseDuration(words[3]),
			})
		case "select":
			operation := &programpb.Operation{Kind: progress.OperationSelect, Timeout: s.parseDuration(words[1])}
			for index, address := range words[2 : len(words)-1] {
				operation.Cases = append(operation.Cases, &programpb.SelectCase{Index: uint32(index), Address: s.parseAddress(address)})
			}
			addOperation(operation)
		case "add":
			addEffects(&programpb.Effect{Kind: progress.EffectAdd, Address: s.parseAddress(words[1]), Delta: int64(s.parseNumber(words[2]))})
		case "write":
			addEffects(&programpb.Effect{Kind: progress.EffectWrite, Address: s.parseAddress(words[1]), Value: []byte(words[2])})
		case "send":
			addEffects(&programpb.Effect{Kind: progress.EffectMessage, Address: s.parseAddress(words[1]), Value: []byte(words[2])})
		case "start":
			addEffects(&programpb.Effect{Kind: progress.EffectStart, Id: s.parseKey(words[1]), Program: "child"})
		case "return":
			addEffects()
		default:
			s.Fatalf("the line %q is neither an operation nor an effect", line)
		}
	}
	return wire.Encode(step)
}

// parseNumber returns zero for an omitted argument, and so does parseDuration.
func (s *script) parseNumber(text string) int {
	number, err := strconv.Atoi(cmp.Or(text, "0"))
	if err != nil {
		s.Fatal(err)
	}
	return number
}

func (s *script) parseDuration(text string) int64 {
	duration, err := time.ParseDuration(cmp.Or(text, "0"))
	testkit.RequireNoError(s, err)
	return duration.Microseconds()
}

func (s *script) parseKey(text string) string {
	name, group, _ := strings.Cut(text, "@")
	key := s.findKey(name, s.parseNumber(group))
	s.names[key] = text
	return key
}

func (s *script) parseAddress(text string) []byte {
	kinds := map[string]keyspace.Kind{"counter": keyspace.Counter, "map": keyspace.Map, "channel": keyspace.Channel, "topic": keyspace.Topic}
	kind, key, _ := strings.Cut(text, ":")
	return keyspace.NewAddress(kinds[kind], "name", s.parseKey(key))
}

// applyAndPrint returns no transaction, so that only the script adds steps and decisions.
func (s *script) applyAndPrint(state *State, encoded []byte) *Result {
	var lastSequences []uint64
	for group := range s.states {
		lastSequences = append(lastSequences, state.GetStream(group).LastSent)
	}
	result := applyEncoded(state, encoded)
	for _, t := range result.Runnable {
		var added programpb.Record
		tables.DecodeMessage(t.Record[s.recordLengths[t.Id]:], &added)
		s.recordLengths[strings.Clone(t.Id)] = len(t.Record)
		for _, choice := range added.Choices {
			s.printChoice(s.names[t.Id], choice)
		}
	}
	for _, outcome := range result.Block.Outcomes {
		fmt.Fprintln(&s.output, s.names[outcome.Id], "ends:", cmp.Or(outcome.ErrorCode, "committed"))
	}
	for _, answer := range result.IntentAnswers {
		fmt.Fprintln(&s.output, "group", state.shared.Group, "answers, and refuses", answer.RefusedIndexes)
	}
	if result.UncoveredEffectCount > 0 {
		fmt.Fprintln(&s.output, "effects without an intent:", result.UncoveredEffectCount)
	}
	for _, sequence := range result.ScheduledStarts {
		fmt.Fprintln(&s.output, s.names[state.GetScheduledStart(sequence).Id], "is scheduled")
	}
	for group, lastSequence := range lastSequences {
		var content enginepb.ChunkContent
		tables.DecodeMessage(state.GetChunk(group, lastSequence+1), &content)
		for _, message := range content.Messages {
			if message.Handover == nil {
				fmt.Fprintf(&s.output, "%d->%d %s%s\n", state.shared.Group, group, strings.TrimPrefix(message.Kind.String(), "GROUP_MESSAGE_KIND_"), describeDirectEffects(message))
			} else if message.Handover.Phase == core.MoveDraining {
				fmt.Fprintf(&s.output, "%d->%d HANDOVER draining\n", state.shared.Group, group)
			}
		}
	}
	result.Runnable, result.Replays = nil, nil
	return result
}

func (s *script) printChoice(name string, choice *programpb.Choice) {
	fmt.Fprintf(&s.output, "%s operation %d: %s", name, choice.Operation, programtext.FormatEnum(choice.Status))
	if len(choice.Value) > 0 {
		fmt.Fprintf(&s.output, " %q", choice.Value)
	} else if choice.Kind == progress.OperationRead {
		fmt.Fprint(&s.output, " ", choice.Number)
	}
	fmt.Fprintln(&s.output)
}

func (s *script) runIntentCommand(command string, arguments []string, input string) {
	switch command {
	case "elect":
		s.next[s.parseNumber(arguments[0])].ResetsIntents = true
	case "intent":
		home := s.parseNumber(arguments[0])
		request := &enginepb.IntentRequest{Group: uint32(home)}
		for _, text := range strings.Fields(input) {
			request.Addresses = append(request.Addresses, s.parseAddress(text))
		}
		owner := s.getShardMap().GetOwner(request.Addresses[0])
		request.Id = s.parseIntentID(home, owner, arguments[1])
		s.next[owner].IntentRequests = []*enginepb.IntentRequest{request}
	case "floor":
		home, owner := s.parseNumber(arguments[0]), s.parseNumber(arguments[1])
		s.next[home].IntentFloors = []*enginepb.IntentFloor{{Group: uint32(owner), Floor: s.parseIntentID(home, owner, arguments[2])}}
	case "move":
		s.requestMoves(map[int]int{keyspace.GetTransactionShard(s.parseKey(arguments[0])): s.parseNumber(arguments[1])})
	case "drain":
		for _, entry := range s.next {
			entry.PhaseChange = &enginepb.PhaseChange{Phase: core.PhaseDraining, Attempt: 1, Timeout: time.Hour.Microseconds()}
		}
	}
}

// parseIntentID returns an ID from before the last reset for "old".
func (s *script) parseIntentID(home, owner int, text string) uint64 {
	firstID := s.states[home].GetStream(owner).IntentFloor / IntentIDWindow * IntentIDWindow
	if text == "old" {
		return firstID - 1
	}
	return firstID + uint64(s.parseNumber(text))
}

func (s *script) parseDecisions(home int, number uint64, input string) []*enginepb.Decision {
	first := &enginepb.Decision{Transaction: number, Attesters: 0b111}
	decisions := []*enginepb.Decision{first}
	for line := range strings.Lines(input) {
		if words := strings.Fields(line); len(words) == 2 {
			owner := s.parseNumber(words[0])
			first.IntentGroups, first.IntentSequences = append(first.IntentGroups, uint32(owner)), append(first.IntentSequences, 1)
			first.IntentIds = append(first.IntentIds, s.parseIntentID(home, owner, words[1]))
		} else {
			other := proto.CloneOf(first)
			other.Transaction, _ = s.states[home].FindTransactionNumber(s.parseKey(words[0]))
			decisions = append(decisions, other)
		}
	}
	return decisions
}

func describeDirectEffects(message *enginepb.GroupMessage) (text string) {
	for i := 0; message.Kind == exchange.KindDirectCommit && i < len(message.Effects); i++ {
		text += fmt.Sprintf(" %+d", message.Effects[i].Delta)
	}
	return text
}
