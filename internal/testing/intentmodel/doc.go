// Package intentmodel is a randomized model of commits under intents, and of reads in one pass. It shares no code with the
// packages that it describes: engine/intents, leader and read.
//
// Three groups own four counters. A log is a queue of proposals, of which a change of leader commits a prefix. The deposed leader
// keeps answering from its stale state. Streams are reliable and ordered, but their receiver may defer a message that it has
// acknowledged. All other messages are lost, repeated and reordered. A read has an arbitrary timestamp, which covers any clock
// skew. Keys and transactions move between groups, and the cluster is restored from arbitrary cuts.
//
// A run checks safety throughout:
//   - A read returns exactly the commits at or below its timestamp, and these include each one that was decided before it began.
//     That implies the real-time order between reads.
//   - A refusal, an overflow and an unlocked read follow each commit that was decided before their request.
//   - A counter stays between its reservations and the limit, and ends with the sum of its commits.
//
// It then stops the faults, and checks liveness: each transaction, move and new read ends, also while all keys stay hot.
// Afterwards each intent ends.
//
// mutation.go lists the rules. The tests remove each of them, and require a violation. For a longer search, run
//
//	go test ./internal/testing/intentmodel -seeds 100000
//
// The model has no maps, messages, stages, upgrades or removed groups, and no time.
package intentmodel
