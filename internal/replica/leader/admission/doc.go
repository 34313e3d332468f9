// Package admission decides which writes enter the log, and answers them. admission.go follows a message through the stages:
//
//  1. Ownership and load check
//  2. Deduplication against the writes in flight, and the wait for the scheduler; see queues.go
//  3. Look-up in the state and the history; see lookups.go, and comparisons.go for a known ID
//  4. Validation by a worker
//  5. Prediction of the receiver's next step
//  6. Proposal
//  7. Acknowledgment
//
// Stages 4 and 5 begin together with the answer from the state, so that a message and its step share a batch of tasks,
// and then an entry. Stage 6 begins when write.checkCount reaches zero. starts.go, child_starts.go and cancellations.go
// have the parts in which the other kinds of writes differ.
//
// Apply does not read the history, so admission alone keeps an ID from executing twice. That holds because every
// earlier entry was applied before this Leader began, and an ID is always in one of three sets: in starts or messages
// from its admission until HandleApplied has its entry, then in the open transactions, and then in the history.
// A write asks for the latter two only once it owns the ID, and the state stage answers for both at one log index.
//
// # Limits
//
// Each item has a quantity, its limit, and the writes that are refused beyond it.
//
//   - Expected wait for the scheduler, beyond one log round: 100 ms; 250 ms; 1 s; The starts of that program; the messages
//     of that channel or topic; cancellations.
//   - Wait of this group's messages in another group: 100 ms; Starts whose first step names that group.
//   - Transactions that wait for a verdict: max_backlog; Starts.
//   - Replicated state in memory, plus 1 KiB per pending fetch: 1/4 of the memory, at most 8 GiB; Starts.
//   - Replicated state on disk: 1/6 of the file system, at most 64 GiB; Starts. At twice either limit of the state, messages
//     above 1 KiB.
//   - Free space on the disks of a majority: one margin above the reserve of disk_space.go; Starts, and messages above 1 KiB. At
//     the reserve, all messages.
//   - Buffered messages and publications: One per KiB of memory, and 1/32 of the file system up to 12 GiB; at least 1/16
//     of the memory up to 1 GiB and 1/24 of the file system; Those without a matching waiter in the key's group, if their sender has
//     1/16 of the limit buffered; for a key with a subscriber, from 1.5 times the limit, and then also with a waiter if the topic has 1/16.
//     At twice the limit, those of every sender.
//   - Outbox to a group: max_outbox_bytes; Starts whose first step names that group. At eight times the limit, the publications
//     to which it subscribes. One margin above their reserve, its disks refuse the large ones of a topic that has 1 MiB.
//   - Unanswered writes; uncommitted entries; unwritten history and data: 32 MiB; 16 MiB; 64 MiB; Starts, and at twice the
//     limit all writes.
//   - Age of the oldest uncommitted entry: 1 s; The same.
//
// StepGate applies the limits of the state, the disks, the buffer and the subscribers' outboxes to programs. A client's start is
// refused for its first step, and any other step waits:
//
//   - Messages and publications wait where a client's would be refused, with a share for each sender on each channel or topic.
//     A transaction that has received a channel's message has 1.5 times the limit, and a share of half the limit. If it
//     sends over 1 KiB, that is the share of all senders. Other channels do not stop one that sends less than it has received.
//   - Starts wait at 1.5 times the limits of the state, if they add more than the parent's commit frees.
//   - At the reserve of the disks, a step waits if it has over 1 KiB without an error, a start, a follow-up or a next stage. One
//     of that size with any of those waits one margin earlier. Any other step that names another group at its reserve, or does not end
//     its program, waits half a margin later. A client's start needs its margin in each group that its first step names.
//   - Up to 64 last steps per second pass the limits of the state's bytes. The last step of a transaction that has fetched passes all
//     limits of the state and of the buffer, while the state takes less than half of the memory, and 3/4 with its indexes.
//
// Fetches slow down as the reserve nears, and wait at it. The answers that any group has for this one wait half a margin above it,
// and those from 256 bytes to 2 KiB a quarter above, unless they are a channel's message. Within two margins of it, no
// shard moves to the group.
//
// The messages, answers, fetches and steps of open transactions pass the limits of the disks by their priority; see priorities.go.
// Messages with a priority also pass the limits of the state.
package admission
