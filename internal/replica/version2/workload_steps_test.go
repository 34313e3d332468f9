package version2

import (
	"bytes"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// drawStep returns the next step of a runnable transaction. t is the oracle's copy.
func (w *workload) drawStep(p *program, t *enginepb.Transaction) *programpb.Step {
	switch {
	case w.drawChance(0.03):
		return &programpb.Step{Held: true, Diagnostic: "a panic"}
	case w.drawChance(0.05):
		return &programpb.Step{Completion: wire.Encode(&programpb.Completion{ErrorCode: "refused"})}
	case w.drawChance(0.45):
		if effects := w.drawEffects(p, t); w.tryFinish(p, effects) {
			completion := &programpb.Completion{Result: []byte(w.newName()), Effects: effects}
			return &programpb.Step{Completion: wire.Encode(completion)}
		}
	}
	cancelledID := uint32(w.IntN(len(p.operations)))
	step := w.drawOperations(p)
	if w.drawChance(0.2) && !p.isCancelled[cancelledID] {
		step.CancelledOperations, p.isCancelled[cancelledID] = []uint32{cancelledID}, true
	}
	return step
}

func (w *workload) drawOperations(p *program) *programpb.Step {
	step := &programpb.Step{CancellationDisabled: w.drawChance(0.05)}
	mayLock := !slices.ContainsFunc(w.listPending(p), func(o *programpb.Operation) bool {
		return o.Kind == operationLock
	})
	for count := drawElement(w, 1, 1, 1, 2, 3); len(step.Operations) < count; {
		operation := w.drawOperation(p)
		if operation.Kind == operationLock && !mayLock || w.wouldAwaitHomePrepare(operation) {
			continue
		}
		mayLock = mayLock && operation.Kind != operationLock
		operation.Id, operation.Digest = uint32(len(p.operations)), w.Uint64()
		p.operations, step.Operations = append(p.operations, operation), append(step.Operations, operation)
	}
	return step
}

func (w *workload) drawOperation(p *program) *programpb.Operation {
	switch percentile := w.IntN(100); {
	case percentile < 20:
		return &programpb.Operation{Kind: operationReserve, Address: drawElement(w, counters...), Amount: w.Int64N(60)}
	case percentile < 35:
		address := drawElement(w, slices.Concat(counters, mapEntries)...)
		return &programpb.Operation{Kind: operationRead, Address: address}
	case percentile < 60 && p.nextLockIndex < len(mapEntries):
		p.nextLockIndex += 1 + w.IntN(len(mapEntries)-p.nextLockIndex)
		return &programpb.Operation{
			Kind: operationLock, Address: mapEntries[p.nextLockIndex-1], Exclusive: w.drawChance(0.6),
			Timeout: w.drawDuration(time.Minute),
		}
	case percentile < 65:
		return &programpb.Operation{Kind: operationNow}
	}
	operation := &programpb.Operation{Kind: operationSelect}
	for index, keyIndex := range w.Perm(len(messageKeys))[:drawElement(w, 0, 1, 1, 1, 2, 3)] {
		operation.Cases = append(operation.Cases, &programpb.SelectCase{
			Index: uint32(index), Address: messageKeys[keyIndex], Sender: drawElement(w, "", "", "alice"),
			Attributes: w.drawAttributes(0.3),
		})
	}
	if cases := operation.Cases; len(cases) > 0 && len(w.oracle.machines) > 1 {
		// The versions send the subscription and the request of one operation in different orders.
		hasTopics := isTopic(cases[0].Address)
		operation.Cases = slices.DeleteFunc(cases, func(c *programpb.SelectCase) bool {
			return isTopic(c.Address) != hasTopics
		})
	}
	if len(operation.Cases) == 0 || w.drawChance(0.5) {
		operation.Timeout = w.drawDuration(time.Minute)
	}
	return operation
}

// drawEffects mostly returns effects that the transaction's reservations and locks allow.
func (w *workload) drawEffects(p *program, t *enginepb.Transaction) (effects []*programpb.Effect) {
	addEffect := func(effect *programpb.Effect) {
		hasSameAddress := func(other *programpb.Effect) bool { return bytes.Equal(other.Address, effect.Address) }
		if !slices.ContainsFunc(effects, hasSameAddress) {
			effects = append(effects, effect)
		}
	}
	for _, choice := range decodeNew[programpb.Record](t.Record).Choices {
		switch operation := p.operations[choice.Operation]; {
		// Version 3 refuses an effect of the home group later than version 2.
		case (choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK || p.isCancelled[operation.Id]) &&
			(operation.Address == nil || w.getOwner(operation.Address) == w.oracle.getHome(p.id) || w.drawChance(0.7)):
		case operation.Kind == operationReserve:
			addEffect(&programpb.Effect{Kind: effectAdd, Address: operation.Address, Delta: -operation.Amount / 2})
		case operation.Exclusive:
			value := drawElement(w, "", w.newName(), w.newName())
			addEffect(&programpb.Effect{Kind: effectWrite, Address: operation.Address, Value: []byte(value)})
		}
	}
	for range w.IntN(3) {
		addEffect(&programpb.Effect{Kind: effectAdd, Address: drawElement(w, counters...), Delta: 1 + w.Int64N(50)})
	}
	if w.drawChance(0.3) {
		addEffect(&programpb.Effect{
			Kind: effectMessage, Address: drawElement(w, messageKeys...), Id: w.newName(), Value: []byte(w.newName()),
			Sender: "alice", Attributes: w.drawAttributes(0.5), Duration: w.drawDuration(time.Minute),
		})
	}
	if w.drawChance(0.2) {
		p.childID = w.newName()
		addEffect(&programpb.Effect{Kind: effectStart, Id: p.childID, Program: "program"})
	}
	return effects
}

func (w *workload) listPending(p *program) (operations []*programpb.Operation) {
	_, t := w.oracle.findTransaction(p.id)
	for _, pending := range t.GetPending() {
		operations = append(operations, p.operations[pending.Id])
	}
	return operations
}

// readsAny reports whether operation depends on the committed value of one of addresses without a lock.
func readsAny(operation *programpb.Operation, addresses [][]byte) bool {
	return (operation.Kind == operationReserve || operation.Kind == operationRead) &&
		slices.ContainsFunc(addresses, func(address []byte) bool { return bytes.Equal(address, operation.Address) })
}

func (w *workload) wouldAwaitHomePrepare(operation *programpb.Operation) bool {
	return slices.ContainsFunc(w.programs, func(p *program) bool { return readsAny(operation, p.homeAddresses) })
}

// tryFinish sets p.homeAddresses, unless a pending request could then have to wait for them.
func (w *workload) tryFinish(p *program, effects []*programpb.Effect) bool {
	var addresses [][]byte
	for _, effect := range effects {
		addresses = append(addresses, effect.Address)
	}
	for _, operation := range p.operations {
		if operation.Kind == operationReserve {
			addresses = append(addresses, operation.Address)
		}
	}
	addresses = slices.DeleteFunc(addresses, func(address []byte) bool {
		return address == nil || w.getOwner(address) != w.oracle.getHome(p.id)
	})
	for _, other := range w.programs {
		for _, operation := range w.listPending(other) {
			if readsAny(operation, addresses) {
				return false
			}
		}
	}
	p.homeAddresses = addresses
	return true
}
