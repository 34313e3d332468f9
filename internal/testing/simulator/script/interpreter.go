package script

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

var (
	tally          = reprise.NewCounter(TallyCounter)
	writers        = reprise.NewMap[string, string](WritersMap)
	latest         = reprise.NewUnlockedMap[string, string](LatestMap)
	typedSources   = declareSources[string]()
	untypedSources = declareSources[any]()
	endpoints      = map[string]reprise.Endpoint[FetchRequest, settlement.Quote]{
		IdempotentEndpoint: reprise.NewEndpoint[FetchRequest, settlement.Quote](IdempotentEndpoint),
		ReadOnlyEndpoint:   reprise.NewEndpoint[FetchRequest, settlement.Quote](ReadOnlyEndpoint),
		OneShotEndpoint:    reprise.NewEndpoint[FetchRequest, settlement.Quote](OneShotEndpoint),
	}
)

// messageSources holds the channel and the topic under one of their two types.
type messageSources[T any] struct {
	jobs reprise.Channel[T]
	news reprise.Topic[T]
}

func declareSources[T any]() messageSources[T] {
	return messageSources[T]{reprise.NewChannel[T](JobsChannel), reprise.NewTopic[T](NewsTopic)}
}

type interpreter struct {
	tx          *reprise.Tx
	report      Report
	writtenKeys []string
	fetchCount  int
}

func (i *interpreter) configureAbort(script Script) {
	if script.IsFollowUp {
		abort, _ := i.tx.GetParentAbort()
		i.report.Values = []any{abort.TransactionID, abort.ErrorCode}
		for _, request := range abort.SentRequests {
			i.reportValue(request.IdempotencyKey)
		}
	}
	if script.FollowUp != nil {
		input := *script.FollowUp
		input.IsFollowUp = true
		i.tx.StartOnAbort(reprise.FollowUp{Program: ProgramName, Input: input, Timeout: FollowUpTimeout})
	} else if !script.ForbidsAbort {
		i.tx.AllowAbort()
	}
}

func (i *interpreter) runAll(instructions []Instruction) error {
	for _, instruction := range instructions {
		if err := i.runInstruction(instruction); err != nil {
			return err
		}
	}
	return nil
}

func (i *interpreter) runInstruction(instruction Instruction) error {
	tx, key := i.tx, instruction.Key
	switch instruction.Kind {
	case KindTransfer:
		reservation, err := settlement.Accounts.Reserve(tx, key, instruction.Amount)
		if err != nil || instruction.Destination == "" {
			return err
		}
		return reservation.Transfer(instruction.Destination, instruction.Amount)
	case KindAddTally:
		return tally.Add(tx, key, instruction.Amount)
	case KindReadTally:
		amount := tally.Get(tx, key)
		i.report.TallyReads = append(i.report.TallyReads, TallyRead{key, amount})
	case KindUpdate, KindUpgrade, KindDelete, KindReadLocked:
		// The transaction continues after a lock timeout, so its withdrawn request must not be granted later.
		if err := i.accessLockedEntry(instruction); err != nil {
			i.reportValue(reprise.GetErrorCode(err))
		}
	case KindReadUnlocked:
		writer, _, err := writers.GetUnlocked(tx, key)
		i.report.UnlockedReads = append(i.report.UnlockedReads, EntryRead{key, strings.TrimRight(writer, " ")})
		return err
	case KindSetLatest:
		if instruction.Amount == 0 {
			latest.Delete(tx, key)
		} else {
			latest.Set(tx, key, tx.ID())
		}
	case KindSelect:
		if instruction.IsUntyped {
			untypedSources.selectMessage(i, instruction)
		} else {
			typedSources.selectMessage(i, instruction)
		}
	case KindSend:
		if instruction.IsUntyped {
			untypedSources.emitMessage(tx, instruction, 1)
		} else {
			typedSources.emitMessage(tx, instruction, tx.ID())
		}
	case KindStart:
		program := cmp.Or(instruction.Destination, ProgramName)
		tx.Start(reprise.StartRequest{ID: key, Program: program, Input: instruction.Child, Timeout: instruction.Duration})
	case KindFetch:
		i.fetchCount++
		endpoint := endpoints[key]
		if instruction.Duration > 0 {
			endpoint = endpoint.WithTimeout(instruction.Duration)
		}
		quote, err := endpoint.Fetch(tx, FetchRequest{tx.ID(), i.fetchCount})
		i.reportValue(quote.Price)
		i.reportValue(reprise.GetErrorCode(err))
	case KindNow:
		i.reportValue(tx.Now().UnixMicro())
	case KindIsPatched:
		i.reportValue(tx.IsPatched(key))
	case KindRandom:
		i.reportValue(tx.Random().Int64())
	case KindParallel:
		for _, branch := range instruction.Branches {
			tx.Go(func() error { return i.runAll(branch) })
		}
		return tx.Wait()
	case KindRace:
		tx.Go(func() error { return i.raceBranches(instruction.Branches) })
		return tx.Wait()
	case KindFail:
		return reprise.Errorf(CodeRequestedFailure, "the script requests a failure")
	case KindDisableCancellation:
		tx.DisableCancellation()
	case KindHold:
		tx.HoldOnPanic()
		fallthrough
	default:
		panic(fmt.Sprintf("the script requests a panic with kind %d", instruction.Kind))
	}
	return nil
}

func (i *interpreter) reportValue(value any) { i.report.Values = append(i.report.Values, value) }

func (i *interpreter) accessLockedEntry(instruction Instruction) error {
	entries, key := writers.WithLockTimeout(instruction.Duration), instruction.Key
	getEntry := entries.GetForUpdate
	if instruction.Kind == KindUpgrade || instruction.Kind == KindReadLocked {
		getEntry = entries.Get
	}
	writer, _, err := getEntry(i.tx, key)
	if err != nil {
		return err
	}
	if !slices.Contains(i.writtenKeys, key) {
		i.report.LockedReads = append(i.report.LockedReads, EntryRead{key, strings.TrimRight(writer, " ")})
	}
	switch instruction.Kind {
	case KindReadLocked:
		return nil
	case KindDelete:
		err = entries.Delete(i.tx, key)
	default:
		err = entries.Set(i.tx, key, padWriter(i.tx.ID(), key))
	}
	if err == nil {
		i.writtenKeys = append(i.writtenKeys, key)
	}
	return err
}

// padWriter appends spaces to id, so that the values of key grow and shrink across 128 bytes and sometimes 16 KiB, at
// which their lengths need longer varints.
func padWriter(id, key string) string {
	hash := xxh3.HashString(id + key)
	length := int(hash >> 8 % 64)
	if hash%16 == 0 {
		length += 16<<10 - 32
	} else if hash%16 < 12 {
		length += 96
	}
	return id + strings.Repeat(" ", max(0, length-len(id)))
}

func (s messageSources[T]) selectMessage(i *interpreter, instruction Instruction) {
	var message reprise.Message[T]
	var cases []reprise.Case
	for _, source := range instruction.Sources {
		receiver := s.jobs.Key(source.Key).Receiver
		if source.IsTopic {
			receiver = s.news.Key(source.Key).Receiver
		}
		if source.Sender != "" {
			receiver = receiver.From(source.Sender)
		}
		if source.Label != "" {
			receiver = receiver.Where(LabelAttribute, source.Label)
		}
		cases = append(cases, receiver.Into(&message))
	}
	if len(cases) == 0 {
		i.tx.Sleep(instruction.Duration)
		return
	}
	if instruction.Duration > 0 {
		cases = append(cases, reprise.After(instruction.Duration))
	}
	if index := i.tx.Select(cases...); index < len(instruction.Sources) {
		i.report.Receipts = append(i.report.Receipts, Receipt{instruction.Sources[index], message.ID, message.Sender})
	}
}

func (s messageSources[T]) emitMessage(tx *reprise.Tx, instruction Instruction, value T) {
	source := instruction.Sources[0]
	options := []reprise.MessageOption{reprise.WithSender(source.Sender), reprise.WithAttribute(LabelAttribute, source.Label)}
	if instruction.Duration > 0 {
		options = append(options, reprise.WithTTL(instruction.Duration))
	}
	if source.IsTopic {
		s.news.Key(source.Key).Publish(tx, value, options...)
	} else {
		s.jobs.Key(source.Key).Send(tx, value, append(options, reprise.WithConsumers(int(instruction.Amount)))...)
	}
}

// raceBranches returns when the first branch has ended, which cancels the others.
func (i *interpreter) raceBranches(branches [][]Instruction) error {
	results := reprise.NewPrivateChannel[error](i.tx)
	for _, branch := range branches {
		i.tx.Go(func() error {
			results.Send(i.runAll(branch))
			return nil
		})
	}
	return results.Receive()
}
