// Package intents lets a transaction commit changes of other groups' counters without a prepare.
//
// An intent is a row (counter, home, ID) in the owner of a counter. It states that the home may commit changes of that counter, and
// names no transaction and no amount, so any number of transactions can rely on it. The home's leader requests intents outside the
// streams, as soon as it can predict the counters. A [Table] has the owner's side, and a [Tracker] the home's.
//
//  1. The owner logs the request, and answers with its clock.
//  2. The decision of a transaction names the answers on which it relies. The home commits above their clocks, and sends the
//     effects in a DIRECT_COMMIT. If an intent is missing or has ended, the participants prepare instead.
//  3. The home raises the floor of its stream to the owner. That ends the intents with lower IDs, whether or not they were used.
//
// A reset raises a floor by IDWindow, and so ends every intent that can exist, without a list of them. It follows a change of the
// home's leader, and precedes a move of the owner's shards, the removal of the home and the seal of an upgrade. So intents never
// move, and are not exported.
//
// Invariants:
//   - The home commits only under IDs that are not below its floor. A floor follows those commits in the stream, and the owner
//     applies both in the order of the stream. So each commit that an owner lacks has a prepare or an intent there.
//   - The ID of a row is at least the floor that its owner has received, and less than IDWindow above it.
//   - A DIRECT_COMMIT cannot fail. The home has compared its debits with the granted [Reservations]. Its credits fit, because a
//     stream carries at most maxStreamCredit between two resets, an owner has at most maxRowCount rows, and only such credits take
//     a counter with an intent to CounterLimit.
//
// Whatever needs the latest value of a counter first asks each home with an intent on it: a snapshot read by a query, and a refused
// reservation or an unlocked read by a barrier.
package intents

const (
	// IDWindow is the number of IDs, from the floor of a stream on, that an owner accepts.
	IDWindow = 1 << 24
	// CounterLimit is the least sum of the amount and the prepared credits with which a counter gets no intent.
	CounterLimit = 1 << 62

	maxRowCount     = 1 << 16
	maxStreamCredit = CounterLimit / maxRowCount
	// A larger credit is prepared, so that few commits meet the reset at maxStreamCredit.
	maxCredit = maxStreamCredit >> 10

	// The effects and reservations of one transaction in other groups are bounded, because an owner never defers a DIRECT_COMMIT.
	maxEffectCount      = 32
	maxReservationCount = 16
	// maxItemBytes bounds such an effect, and the address of such a reservation.
	maxItemBytes = 2 << 10
)
