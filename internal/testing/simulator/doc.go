// Package simulator runs whole clusters of production replicas on package simulation, with simulated clients,
// workers and endpoints, while package checker verifies every promise. A seed reproduces a run.
//
// Run executes a scripted scenario, and RunSchedule a random one. docs/simulator.md has the commands.
//
// # What is real
//
//   - State machine, leader, replay, reads, deployments, group clock: The loops of the three stages, background jobs,
//     timers, wall clocks.
//   - Raft driver, log, snapshots, recovery, file transfer, history: Network, disk with its page cache, marker file
//     system.
//   - Data store: Pebble, replaced by kv/memorykv on the simulated disk.
//   - SDK, step function, freight programs: Worker processes, HTTP endpoints, API server, clients.
//
// # Schedules
//
// The seed selects the number of groups, the settings (snapshots from 512 bytes of log, batch interval, attestation wait,
// segment size), and a subset of the actions, instructions and faults with their rates. Most schedules have 1 to 4 s of
// faults. One in five gives a single group 4 to 16 s of machine and disk faults, and one in a hundred lasts 30 to 60 s.
// Seeds above 600 that end in 3 last 8 to 14 s and restart whole groups with wrong clocks; about half of them give timers
// a margin. Every second one has clocks that are 400 h fast, beyond the default deadline and TTL, and branches with equal
// timeouts. Two seeds in seven shorten address hashes to 2 bits, so that keys collide. In two others, transactions have
// the default deadline of the first three SDKs. One has the smallest work budget, so that work
// continues in later entries.
//
// Seeds from FirstMoveSeed on add up to two groups, keep moving the shards that are in use, and sometimes remove a group.
// Their clients send one request in ten by a wrong shard map. Seeds from FirstStageSeed on, and from FirstMoveSeed plus
// that, add scripts with stages and patches, and payments from an inherited reservation after messages with a recipient.
// Seeds from FirstDiskSpaceSeed on also bring groups to the reserve of their disks.
//
// Actions. Freight contracts with early, repeated and wrong proofs, cancellations, deadlines, other terms under the same
// ID and insufficient funds; arrivals that wake up to 640 contracts; messages with several consumers and TTLs; reads;
// look-ups; invalid writes; a second deployment; and random scripts. A script combines reservations, overflowing credits,
// locks, unlocked reads, Select, sends, publications, starts, both kinds of fetch, Now, Random, parallel and racing
// branches, errors and panics. Further actions contend for keys and IDs of their own: messages and locks against timeouts,
// commits against deadlines, several messages for up to 70 receivers, cycles of locks, messages that their receiver
// rejects, and one ID with equal, different and invalid content. Clients repeat each write with the same ID, reach every
// node in any partition, and follow the outcome streams.
//
//   - Processes: Crash, power loss, either in the middle of a file operation, either for a whole group or cluster; pause,
//     also just before a claimed request is written; leadership transfer.
//   - Stages: Independent delays of the posts between stages; a stall of one stage for up to 3 s.
//   - Network: Isolated minorities, one-way and partial partitions within and between groups; loss, duplication,
//     reordering; refused connections to a running node.
//   - Clocks: Jumps of 0.3 s to 400 h in either direction, on two machines of a group. They stay wrong to the end.
//   - Disks: Stall, full disk, failed fsync; wipe, rollback and flipped bytes on at most two nodes of a group that have
//     not recovered.
//   - Replicas: Executions with other effects or other operations; damaged memory, on leaders too: balances, cached
//     values, reservations, participations, stored cells, inputs, records, results, fetch requests, outbox chunks, stream
//     positions and recent history blocks. Half of the time, clients query the damaged node at once.
//   - Workers, endpoints: Killed, slow and exhausted workers; steps that cost up to 200 ms, or crash on one node; lost,
//     slow, refused and unsigned replies.
//
// Three faults in eight start at a proposal, a commit or a stage of a fetch.
//
// # Checks
//
// The first replica to apply an index defines the log. The checker applies that log itself, and judges its choices and
// outcomes by separate models.
//
//   - durability: An entry commits only once three machines have synced its bytes. A write is acknowledged only once it is
//     applied. No replica discards undamaged data; 1, 5.
//   - log-agreement: Every replica applies the same entry at each index, across all restarts; 1, 6.
//   - exactly-once: An ID starts once. A message is accepted once within its TTL and the following hour; 1.
//   - conflict: A duplicate has the content that the log has for its ID, and a conflict does not. The start of a committed
//     parent runs with its own program and input; 1.
//   - reply: A refused write has no effect. Look-ups are linearizable. The outcome stream equals the log; 1.
//   - read: A read sees exactly the commits up to its timestamp, including every verdict before its start; 2.
//   - intent: A decision covers a committed intent for each of its counters, with that intent's ID, clock and sequence. No
//     owner applies an effect without a prepare or a live intent, also after a restore; 2.
//   - state-hash: State hashes are equal at each index and in each loaded snapshot. Two replicas include their cached
//     records only at every 32nd index, because that flushes the caches. At the end, all five histories are complete and
//     equal; 3.
//   - attestation: A majority has really executed the final record, and correct code gives the logged completion; 3.
//   - outcome: Each abort has its cause: replay_mismatch needs an injected difference. Only a migration changes the
//     deployment of a transaction; 3.
//   - abort: An abort lists every processed request with effects, and follows one only as the program allows. A commit
//     lists those whose replies it has not used. A deadline waits for its answer. No such request is issued after a
//     cancellation. A follow-up starts exactly once; 4.
//   - fetch: A request follows its committed intent, precedes every report of the outcome, is one that correct code
//     issues, and is repeated, with the same key, only if it is idempotent or was not processed. Each attempt with effects
//     has a claim of its own, during which no operator resolves it. The record holds a reply that was given, an unknown
//     outcome only if the program accepts one, and a failure only if no attempt was processed; 4.
//   - replay: Followers execute only the committed, final record. A record only grows; 6.
//   - money: Only deposits change the sum of the accounts. No counter is negative or overflows. Funds that were reported
//     free can be reserved.
//   - lock: A locked read is still current at the commit. A wait ends as a deadlock only on a cycle of waits, and one
//     transaction of each cycle gets its locks.
//   - message: A match fits its filter. No message exceeds its consumers. Publications arrive in one order. A rejected
//     message stays available, and its receiver keeps its timeout.
//   - order: A timeout counts from the wait's arrival at the key's owner. A later message or lock loses. An earlier
//     message wins, and so does a lock whose holders had committed. A receiver gets a key's messages in order.
//   - entry-bound: What one entry adds to records, the outbox and the history stays within its budgets.
//   - invariant: State.CheckInvariants passes after every entry.
//   - time: Log time is at most 0.5 s ahead of true time and 1.5 s behind, and gains at most 0.7 s on it from the start of
//     any timer. Monotonic time equals true time within a term, and never gains on it. No timeout or deadline is early or
//     skipped, and no margin extends a deadline or TTL in monotonic time.
//   - backup: A cut has every entry that preceded its backup, and each message between groups exactly once. Once the
//     restored groups have exchanged their outboxes, each counter is the sum of the restored commits. A checkpoint has the
//     state hash of its cut.
//   - move: All groups have the same shard map in each epoch, and a shard never has two owners. The other checks follow
//     the transactions and the keys to their new groups.
//   - loop-read: No loop reads a database. The replicas of a group have caches for no value, a few values and all values,
//     so state-hash also shows a result that depends on the cache.
//   - liveness, leak: Within 90 s of the last fault, everything ends and all replicas are voters. Final transactions can
//     take every balance, lock and unconsumed message. No participation, intent, outbox chunk or leader work remains.
//
// A simulated operator vouches for the intact disks only in a leaderless group that has two lost disks.
//
// # Limits
//
//   - A background job is atomic in virtual time, so data races are left to the race detector.
//   - Runs are too short and small for history retention and the history scrub. That package's tests cover them.
//   - Only scripted schedules damage the hash indexes in memory. Their layout differs between processes, so a seed would
//     not reproduce the run.
//   - Only a scripted schedule damages the copy of a request that the leader sends.
//   - After an outage, log time may lag by the error of a slow clock, and the margin of new timers may reach that of a
//     fast one. The check does not know which clocks a leader reaches, so it allows both to every leader that has
//     restarted, until the faults have ended. It never allows an early timer.
//   - Only scripted schedules notice a message that expires too soon, or an operation that times out too late.
//   - order requires a channel message to win only if fewer other transactions have asked for it than it has consumers.
//   - All simulated nodes run this tree's code and SDK. Other tests cover earlier releases and the conversion.
//   - To justify a missed deadline or a held panic, the checker reads from the state machine whether a transaction with a
//     claim has an answered request, and what an overdue one still awaits. It compares unresolved requests with the log.
//   - The checker's copy of the log uses the production state machine. An error in it is found only through the models
//     above.
package simulator
