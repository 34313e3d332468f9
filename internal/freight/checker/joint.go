package checker

// The players of one population check their accounts jointly. Each account belongs to one player, which gets all sides of contracts and
// all values of reads that concern it, and then applies the same rules as a single player.

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/freight/exchange"
)

// contractReference names a contract by its player, and by its position in that player's index.
type contractReference struct{ Player, Index int32 }

func (c *Checker) newReference(contractIndex int) contractReference {
	return contractReference{int32(c.Peers.GetShard().Index), int32(contractIndex)}
}

// remoteViolation concerns a contract of another player, which alone has its ID.
type remoteViolation struct {
	Contract int32
	Rule     Rule
	Text     string
}

// reportReference is reportContract for a contract of any player.
func (c *Checker) reportReference(rule Rule, contract contractReference, format string, arguments ...any) {
	if int(contract.Player) == c.Peers.GetShard().Index {
		c.reportContract(rule, int(contract.Index), format, arguments...)
		return
	}
	c.resultMutex.Lock()
	defer c.resultMutex.Unlock()
	violations := &c.remoteViolations[contract.Player]
	*violations = append(*violations, remoteViolation{contract.Index, rule, fmt.Sprintf(format, arguments...)})
}

// checkJointly applies the rules that concern the contracts of several players.
func (c *Checker) checkJointly(ctx context.Context) error {
	c.remoteViolations = make([][]remoteViolation, c.Peers.GetShard().Count)
	for _, check := range []func(context.Context) error{c.checkAccountsJointly, c.checkKeysJointly} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	violations, err := exchange.ExchangeRows(ctx, c.Peers, c.remoteViolations)
	for _, violation := range slices.Concat(violations...) {
		c.reportContract(violation.Rule, int(violation.Contract), "%s", violation.Text)
	}
	return err
}

// exchangeByOwner sends each row to the player at the index getKey(row) modulo their count, and returns the rows of this one.
// It calls visitRows twice, so that no list grows by copying.
func exchangeByOwner[Row any](ctx context.Context, peers *exchange.Peers, visitRows func(func(Row)), getKey func(Row) uint64) ([]Row, error) {
	playerCount := peers.GetShard().Count
	rowCounts, outgoing := make([]int, playerCount), make([][]Row, playerCount)
	visitRows(func(row Row) { rowCounts[getKey(row)%uint64(playerCount)]++ })
	for owner, rowCount := range rowCounts {
		outgoing[owner] = make([]Row, 0, rowCount)
	}
	visitRows(func(row Row) {
		rows := &outgoing[getKey(row)%uint64(playerCount)]
		*rows = append(*rows, row)
	})
	incoming, err := exchange.ExchangeRows(ctx, peers, outgoing)
	return slices.Concat(incoming...), err
}

func (c *Checker) checkAccountsJointly(ctx context.Context) error {
	sides, err := exchangeByOwner(ctx, c.Peers, func(visit func(contractSide)) {
		for contractIndex := range c.Contracts {
			visit(c.newSide(int32(contractIndex), true))
			if side := c.newSide(int32(contractIndex), false); side.Change != 0 || side.IsUnknown {
				visit(side)
			}
		}
	}, func(side contractSide) uint64 { return uint64(side.Account) })
	if err != nil {
		return err
	}
	reads, err := exchangeByOwner(ctx, c.Peers, c.visitAccountReads, func(read accountRead) uint64 { return uint64(read.Account) })
	if err != nil {
		return err
	}
	accounts := make([]account, len(c.balances))
	for position := range sides {
		if owner := &accounts[sides[position].Account]; sides[position].IsShipper {
			owner.shipped = append(owner.shipped, int32(position))
		} else {
			owner.carried = append(owner.carried, int32(position))
		}
	}
	for _, read := range reads {
		accounts[read.Account].reads = append(accounts[read.Account].reads, read)
	}
	c.checkAccounts(ctx, accounts, func(position int32, _ bool) contractSide { return sides[position] })
	return nil
}

// keyUse is the idempotency key of a contract.
type keyUse struct {
	Hash     xxh3.Uint128
	Contract contractReference
}

func (c *Checker) checkKeysJointly(ctx context.Context) error {
	uses, err := exchangeByOwner(ctx, c.Peers, c.visitKeyUses, func(use keyUse) uint64 { return use.Hash.Lo })
	c.checkKeyUses(uses)
	return err
}
