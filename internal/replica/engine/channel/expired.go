package channel

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A wait that another group has issued within the TTL of a message can arrive after it. So the owner keeps a copy of each message
// that expires while it is available, and lists it again for such a wait. The copies are outside the buffer and its indexes, so they
// refuse no sender and prolong no search. A move or an upgrade drops them.
const (
	// ExpiredMessageRetention counts from the removal of a message, which an outage of its own group delays.
	ExpiredMessageRetention = time.Minute
	// maxExpiredBytes also bounds the work of one wait, because each copy counts as at least minExpiredBytes.
	maxExpiredBytes = 8 << 20
	minExpiredBytes = 1 << 10
)

// expiredMessages has the copies.
type expiredMessages struct {
	// byNumber maps the number of a message to its deletion time as a word, and its encoded StoredMessage.
	byNumber   tables.NumberMap
	byAddress  tables.Set[expiredByAddress]
	byDeletion tables.Set[expiredByDeletion]
}

type expiredByAddress struct{ addressHash, expiryTime, message uint64 }

type expiredByDeletion struct{ deletionTime, message uint64 }

// keepExpiredMessage replaces the oldest copies if necessary. m has none.
func (s *State) keepExpiredMessage(m *StoredMessage) {
	// The time is rounded, so that many messages share one timer.
	deletionTime := time.Duration(s.Root.Time)*time.Microsecond + ExpiredMessageRetention
	deletion := expiredByDeletion{uint64((deletionTime.Truncate(time.Second) + time.Second).Microseconds()), m.Number}
	encoded := wire.Append(binary.LittleEndian.AppendUint64(nil, deletion.deletionTime), m)
	s.Root.ExpiredMessageBytes += uint64(max(len(encoded), minExpiredBytes))
	s.expired.byNumber.Put(m.Number, encoded)
	s.expired.byAddress.Insert(expiredByAddress{s.HashAddress(m.Content.Address), uint64(m.ExpiryTime), m.Number})
	s.expired.byDeletion.Insert(deletion)
	s.timers.Insert(timers.New(int64(deletion.deletionTime), timers.ExpiredMessages, 0, 0))
	s.DeleteExpiredMessages()
}

// takeExpiredMessage deletes the copy of the message with the given number, and returns it or nil.
func (s *State) takeExpiredMessage(number uint64) (encodedMessage []byte) {
	if s.Root.ExpiredMessageBytes == 0 {
		return nil
	}
	encoded, exists := s.expired.byNumber.Get(number)
	if !exists {
		return nil
	}
	var m StoredMessage
	encodedMessage = encoded[binary.Size(number):]
	m.DecodeCell(encodedMessage)
	s.Root.ExpiredMessageBytes -= uint64(max(len(encoded), minExpiredBytes))
	s.expired.byAddress.Delete(expiredByAddress{s.HashAddress(m.Content.Address), uint64(m.ExpiryTime), number})
	s.expired.byDeletion.Delete(expiredByDeletion{binary.LittleEndian.Uint64(encoded), number})
	s.expired.byNumber.Delete(number)
	return encodedMessage
}

// DeleteExpiredMessages deletes the copies that are due, or exceed maxExpiredBytes.
func (s *State) DeleteExpiredMessages() { s.deleteExpiredBeyond(maxExpiredBytes) }

func (s *State) deleteExpiredBeyond(maxBytes uint64) {
	for {
		first, exists := s.expired.byDeletion.Seek(expiredByDeletion{})
		if !exists || int64(first.deletionTime) > s.Root.Time && s.Root.ExpiredMessageBytes <= maxBytes {
			return
		}
		s.takeExpiredMessage(first.message)
	}
}

// listExpiredMessages lists the messages on address that have expired after startTime. Their timers remove them again.
func (s *State) listExpiredMessages(address []byte, startTime int64) {
	if startTime >= s.GetTimerTime() {
		return
	}
	addressHash := s.HashAddress(address)
	for {
		item, exists := s.expired.byAddress.SeekKey(addressHash, uint64(startTime)+1)
		if !exists {
			return
		}
		encoded := s.takeExpiredMessage(item.message)
		s.UsedWork += 1 + s.GetByteWork(len(encoded))
		m := s.messages.ModifyRecord(item.message) // It exists while another consumer holds it.
		if m == nil {
			m = s.messages.RecreateRecord(item.message)
			m.DecodeCell(bytes.Clone(encoded))
			m.HeldCount = 0
		}
		s.setListed(m, true)
	}
}
