// Package consensus replicates a log among the five nodes of a group. It drives go.etcd.io/raft/v3 on
// the log stage, and adds what that library leaves to its caller: storage, timing, snapshots,
// membership changes, and recovery from a disk that is empty, corrupt or old. The application runs on the state
// stage behind a Client, so heartbeats, votes and acknowledgments never wait for it.
//
// recovery.go has the safety argument for old disks, and docs/recovery.md the operator's view.
//
// # What a node does on start
//
// Each item has the state of the disk, that of the group if it matters, and the action.
//
//   - Has reached the marker: | Joins at once. Any three such nodes are a working group.
//   - Has no marker: reboot, restore or first start: Has a leader; Rejoins under a new Raft ID and keeps its data.
//   - Has no marker: Has no leader; all four peers answer, three of them with data; Keeps its Raft ID. It votes only for a
//     log as recent as any voter's.
//   - Has no marker: Has no leader; a peer is gone, or two have no data; Waits. See Vouching.
//   - Is behind the marker, or behind the leader's record of it: | Rejoins under a new Raft ID once there is a leader, and
//     keeps its data.
//   - Is empty: | Rejoins under a new Raft ID once there is a leader.
//   - Is corrupt or unreadable: | Stops with its data intact, and is rebuilt once three peers have a valid copy.
//   - Has a log that replays differently: | Stops with its data intact.
//   - Has no replica, but other files in data/, history/, executables/ or damaged/: | Stops, and changes nothing.
//   - Belongs to another cluster or node, or to a newer release: | Stops, and changes nothing.
//
// # Rejoining
//
//  1. The node asks the leader to add a new Raft ID as a learner. It sends no Raft message meanwhile, and keeps its old ID
//     until the addition is committed.
//  2. It catches up from the leader's log, or from a snapshot if the log no longer reaches back far enough.
//  3. The leader swaps the old ID for the new one by joint consensus, so the group always has five voters.
//
// If the group loses its quorum during these steps, the learner takes over its slot's voter ID, and verifies its disk like
// a node without a marker.
//
// # Disk faults while running
//
//   - A log write fails, as on a full disk: The node acknowledges nothing, transfers its leadership, and leaves Raft. It
//     retries every 100 ms and returns by itself.
//   - A log write takes more than 2 s: The same, until the write finishes.
//   - A snapshot cannot be written: The node keeps running, retries every second, and its log grows meanwhile.
//   - A new snapshot does not load: The node keeps its previous snapshot and its log, and keeps running with the alarm
//     storage. It retries after 1 s, doubling up to 256 s. After two failures it is rebuilt, if three peers can write a
//     snapshot that loads.
//   - A write of the history or of counters and maps fails, or a request cannot read the history: The node raises storage,
//     is not ready, and hands over if another node can lead. That lasts until that write or sync succeeds, or for a minute
//     after a failed read.
//   - A read that applying the log needs keeps failing with EIO: The replica restarts. If it then cannot read its log or
//     its snapshot, or open its history, it is rebuilt. Until its peers allow that, it tries again every 5 s.
//   - Data that the node needs is corrupt: It stops, and is rebuilt.
//   - A snapshot or old log entry that only a peer needs is corrupt: It transfers its leadership, and keeps voting. It is
//     rebuilt once the group has five voters and three peers have a valid copy.
//
// The node's status names the cause in each case.
//
// # Rebuilding
//
// A software defect can look like corruption on all five nodes at once. So a node whose data is corrupt, or whose state
// differs from the majority's, first leaves Raft with its files in place. Its reason begins with stopped with its data
// intact until three peers have a valid copy. It quarantines its data and rejoins only when all of this holds:
//
//   - Three peers have a current disk, and a state that has passed its replay check and has not diverged.
//   - One of them is the leader, and has the whole history.
//   - Each has a snapshot at or after the stopped node's log position, and has loaded it. Peers write one on request. This
//     is not required if the log or the snapshot has failed a checksum, or the history does not open.
//
// # Replay check
//
// The log has the state hash behind every output, and each replica compares its own with it. One that differs serves
// nothing, and raises diverged. It is rebuilt if a majority has passed that entry, and otherwise replays its log again
// every 3 s.
//
// Five times a second, a node also stores the latest state hash that a peer has had too. After a restart it compares its
// state at that entry with the stored hash. Until then it is not ready, serves nothing and writes no snapshot.
//
// # Snapshots and the log
//
//   - consensus/identity: Cluster ID, group, slot and Raft ID. Without it the directory counts as empty.
//   - consensus/log/: The Raft log.
//   - consensus/used_slots: The peers that have had log entries, which reveals disks that were initialized again.
//   - consensus/confirmed_state: The log index and state hash for the replay check.
//   - consensus/snapshots/NAME/: manifest, with the log position, membership and file checksums, and the files in state/.
//   - data/NUMBER/: A working copy of the counters and maps. A restart deletes every numbered entry of data/, so store
//     nothing there.
//
// A snapshot is due after 4 s spent applying entries, or 1 s per 4 MiB of the last snapshot without its .rows files if that is longer. It is also
// due after 384 MiB of compressed log, or a third of the last snapshot's size if that is larger. Each node adds up to half
// at random. A restart verifies and loads the latest snapshot, then replays the log.
//
// A node loads each snapshot that it has written, and compares its state hash, before the snapshot replaces the previous
// one and the log. That reads all counters and maps. A node that meets a damaged .rows file restarts, and is rebuilt if
// its snapshot has that file. Before a node downloads the leader's snapshot, it applies its own committed entries and
// syncs their history.
//
// Every node keeps half an interval of log before its snapshot. For a follower that lags or is downloading a snapshot, the
// leader keeps up to 6 GiB of log, or four times the snapshot's size if that is larger.
//
// # Timing
//
// The leader sends a heartbeat every 100 ms. A follower campaigns after 0.9 to 1.2 s without one, or within 80 ms if its
// connection to the leader ends and a new one is refused. slow_links.go has an exception for large appends.
// These times are counted in ticks of the process, so a paused
// node does not start an election when it resumes. A follower does not campaign once one of its stages has hung for 0.9 s.
// A leader then hands over after 1.8 s to a peer that can lead, or after 27 s to any voter.
//
// In 2,400 simulated power cuts and partitions of a leader, the next commit came after 0.97 s at the median, 1.22 s at p99
// and 1.72 s at most. That is virtual time, with up to 1 ms per message and usually up to 1 ms per disk write: go test
// ./internal/consensus -run FailoverTime -scripted-seeds 60 -v.
//
// The safety argument is at the top of internal/consensus/recovery.go and claim.go. To run random fault schedules: go test
// ./internal/consensus -run RandomSchedules -seeds 5000. One of them runs again, with the nodes' logs, with -first-seed
// SEED -seeds 1 -log.
package consensus
