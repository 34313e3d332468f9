package reprise

import (
	"fmt"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// Counter holds a non-negative int64 per key, initially zero. Transactions take no lock on a counter,
// because every decrement is covered by a [Reservation]. A reservation that the value covers is granted at once.
//
// A reservation that would fail, and [Counter.Get], include every commit that was reported before them. So they first wait
// for an answer from each group that may have just committed a change of that key, which lasts while one is unreachable.
// Such a reservation may also wait about 1 s for programs that have ended, but have not committed. Do not rely on that:
// what a transaction credits or frees is certain to be available only once its outcome is reported.
// A credit waits only if it takes the value to 2^62 or more.
type Counter struct {
	name string
}

// NewCounter declares a counter. Call it in the initializer of a package-level variable.
func NewCounter(name string) Counter {
	execution.DeclareName(keyspace.Counter, name)
	return Counter{name: name}
}

// GetName returns the name under which clients read the counter.
func (c Counter) GetName() string { return c.name }

// Reserve holds amount of the value at key until the transaction ends. It returns
// [ErrInsufficientFunds] if the committed value minus all reservations is less than amount.
//
// It first takes what the transaction has inherited through [Tx.Continue] or [FollowUp], and reserves only the rest.
// Up to [Counter.GetInheritedAmount], it therefore neither waits nor fails.
func (c Counter) Reserve(tx *Tx, key string, amount int64) (*Reservation, error) {
	// The compiler inlines this method, so the reservation can be on the caller's stack.
	return c.reserveInto(&Reservation{}, tx, key, amount)
}

func (c Counter) reserveInto(reservation *Reservation, tx *Tx, key string, amount int64) (*Reservation, error) {
	address := c.buildAddress(tx, key)
	if err := c.checkAmount(amount); err != nil {
		return nil, err
	}
	if !tx.execution.ReserveAmount(address, amount) {
		return nil, fmt.Errorf("%s: cannot reserve %d at key %q: %w", c.name, amount, key, ErrInsufficientFunds)
	}
	*reservation = Reservation{tx: tx, counter: c, address: address, reserved: amount, remaining: amount}
	return reservation, nil
}

// GetInheritedAmount returns the amount at key that the previous stage or the aborted parent has kept reserved for this
// transaction, and that [Counter.Reserve] has not yet taken.
func (c Counter) GetInheritedAmount(tx *Tx, key string) int64 {
	return tx.execution.GetInheritedAmount(c.buildAddress(tx, key))
}

// Add increases the value at key by amount at commit. It returns [ErrNegativeAmount] or [ErrOverflow].
// If the stored value would overflow, the commit fails with the code overflow.
//
// The empty key usually comes from an unset field, so a credit to it aborts the transaction with the code
// invalid_argument. A value that is already there can be read, reserved and withdrawn.
func (c Counter) Add(tx *Tx, key string, amount int64) error {
	address := c.buildAddress(tx, key)
	if err := c.checkAmount(amount); err != nil {
		return err
	}
	if key == "" && amount > 0 {
		tx.execution.RequireNoError(Errorf(abortcode.InvalidArgument, "%s: cannot add to the empty key", c.name))
	}
	return tx.execution.CreditCounter(address, amount)
}

// Get returns the committed value at key. It includes neither reservations nor this transaction's
// changes, and it takes no lock, so the value may change before the commit.
func (c Counter) Get(tx *Tx, key string) int64 {
	return tx.execution.AwaitChoice(&programpb.Operation{
		Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: c.buildAddress(tx, key),
	}).Number
}

func (c Counter) buildAddress(tx *Tx, key string) []byte {
	tx.execution.RequireNoError(execution.CheckKey(c.name, key))
	return tx.execution.BuildAddress(keyspace.Counter, c.name, key)
}

// checkAmount leaves amount out of its error, like Reservation.checkAmount. In a loop over a Go map it would differ
// between replicas, which attest the message.
func (c Counter) checkAmount(amount int64) error {
	if amount < 0 {
		return fmt.Errorf("%s: %w", c.name, ErrNegativeAmount)
	}
	return nil
}

// Reservation is an amount of a counter that a transaction may spend. What remains of it is released
// when the transaction ends, and kept by [Tx.Continue]. A method that returns an error changes nothing.
type Reservation struct {
	tx                  *Tx
	counter             Counter
	address             []byte
	reserved, remaining int64
}

// GetRemaining returns the amount that has not been transferred or withdrawn.
func (r *Reservation) GetRemaining() int64 { return r.remaining }

// Transfer moves amount to another key of the same counter at commit. It returns
// [ErrReservationExceeded], [ErrNegativeAmount] or [ErrOverflow]. As for [Counter.Add], destinationKey must not be
// empty.
func (r *Reservation) Transfer(destinationKey string, amount int64) error {
	if err := r.checkAmount(amount); err != nil {
		return err
	}
	if err := r.counter.Add(r.tx, destinationKey, amount); err != nil {
		return err
	}
	return r.Withdraw(amount)
}

// Withdraw subtracts amount from the reserved key at commit, without crediting another. It returns
// [ErrReservationExceeded] or [ErrNegativeAmount].
func (r *Reservation) Withdraw(amount int64) error {
	if err := r.checkAmount(amount); err != nil {
		return err
	}
	r.tx.execution.DebitCounter(r.address, amount)
	r.remaining -= amount
	return nil
}

// Release frees amount at commit, so that [Tx.Continue] does not keep it. It returns [ErrReservationExceeded],
// [ErrNegativeAmount] or [ErrOverflow].
func (r *Reservation) Release(amount int64) error {
	if err := r.checkAmount(amount); err != nil {
		return err
	}
	if err := r.tx.execution.CreditCounter(r.address, amount); err != nil {
		return err
	}
	return r.Withdraw(amount)
}

func (r *Reservation) checkAmount(amount int64) error {
	if amount > r.remaining {
		return fmt.Errorf("%s: %w: the total would be above %d", r.counter.name, ErrReservationExceeded, r.reserved)
	}
	return r.counter.checkAmount(amount)
}
