package intents

import (
	"bytes"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// Reservations is the home's list of the reservations that one transaction has requested from other groups. An item is a
// [ReservationStatus], the operation ID, the amount and the address. The bytes are immutable, because they may be part of a cell.
//
// An item stays after its release, which may still be in its stream when the commit is reported.
type Reservations []byte

// ReservationStatus tells what the home knows of a reservation.
type ReservationStatus byte

// The values are part of the snapshot format.
const (
	// Requested also describes a refused reservation.
	Requested ReservationStatus = iota
	Granted
	Released
)

type reservation struct {
	// offset is that of the item, and so of its status.
	offset      int
	status      ReservationStatus
	operationID uint32
	amount      int64
	address     []byte
}

func (r Reservations) visitItems(yield func(reservation) bool) {
	for reader := (tables.CellReader{Content: r}); reader.Offset < len(r); {
		offset := reader.Offset
		if !yield(reservation{offset, ReservationStatus(reader.ReadUint8()), reader.ReadUint32(), reader.ReadInt64(), reader.ReadBytes()}) {
			return
		}
	}
}

// AddRequest returns r with the RESERVE requested, unless that would exceed a bound.
func (r Reservations) AddRequest(requested *progress.Request) (extended Reservations, hasRoom bool) {
	itemCount := 0
	for range r.visitItems {
		itemCount++
	}
	if itemCount == maxReservationCount || len(requested.Address) > maxItemBytes {
		return nil, false
	}
	const maxHeaderBytes = 1 + 2*binary.MaxVarintLen32 + binary.MaxVarintLen64
	extended = append(append(make(Reservations, 0, len(r)+maxHeaderBytes+len(requested.Address)), r...), byte(Requested))
	return tables.AppendBytes(tables.AppendNumber(tables.AppendNumber(extended, requested.ID), requested.Amount), requested.Address), true
}

// AdvanceStatus returns r with status for the reservation of operationID, if there is one. A status never decreases.
func (r Reservations) AdvanceStatus(operationID uint32, status ReservationStatus) Reservations {
	updated := r
	for item := range r.visitItems {
		if item.operationID == operationID && item.status < status {
			updated = bytes.Clone(updated)
			updated[item.offset] = byte(status)
		}
	}
	return updated
}

func (r Reservations) sumGrants(address []byte) (amount int64) {
	for item := range r.visitItems {
		if item.status == Granted && bytes.Equal(item.address, address) {
			amount += item.amount
		}
	}
	return amount
}
