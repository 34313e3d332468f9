// Promisecheck records what clients and a feed observe while the nodes of a cluster fail under load,
// and checks the record against the documented promises. It uses only public interfaces.
//
// # Scenarios
//
// Most faults last 3.5 s. Each scenario ends with a full recovery. snapshot_log_bytes is 512 KiB, so a node that was down
// usually needs a snapshot.
//
//   - Maintenance: An upgrade from the fifth release: one node starts too early and goes back, all restart on the present
//     release, the cluster converts to format version 7, and transactions migrate to the present SDK; SIGTERM to all
//     leaders, five times; a leader moves to a new address, and its old machine returns; the feed's key and all
//     certificates are rotated, and a leader reloads an invalid file; a backup.
//   - Release: A dry run, a deployment, a migration, a rollback and a removal; a migration and a pause, each with a
//     leader's crash.
//   - Replacement: A crashed leader moves to a new address while a follower is down. Other nodes keep their old topology
//     files.
//   - Revocation: Two nodes are crashed or paused, and get the token as they return. Two of the only three nodes with the
//     revocation are restored, with and without a reboot, or erased, while the third and the other group are down.
//   - Backup: While a follower is down and all leaders crash; after the scenarios with empty, old and damaged disks.
//   - Held timers: A backup with pending deadlines, timeouts and sleeps. Its restored cluster is restarted after its
//     releases, and half of the overdue contracts get a proof before the timers run.
//   - Retention: A backup whose restored cluster finally reloads a retention of 10 s. Once all outcomes have expired, it
//     is restarted, and each ID is looked up and started again.
//   - Overload: With a max_backlog of 64, 1,000 further clients start five deposits each; then again while a leader
//     crashes.
//   - Crash: A follower; all ten pairs; three followers; six leaders in a row; the whole cluster, with and without a
//     reboot.
//   - Pause: A follower; the leader alone, with one and with two followers; a follower that runs 20% of the time.
//   - Partition: The leader alone; the leader and a follower; two followers; sides of 2, 2 and 1; two sides with a node
//     that reaches both.
//   - Empty or old disk: The leader and a follower are erased. Two of the only three nodes with the latest commits are
//     erased or restored, with and without a reboot, while the third is down. A group reboots with two old or two empty
//     disks.
//   - Damaged disk: Two nodes have an inverted byte in each log, snapshot, history or executable file, or in all files, or
//     truncated logs.
//   - No fault: 8.5 s of the usual load; about 65 s without an invalid signature.
//   - Full disk: The leader and a follower, on a tmpfs. It is skipped with a message if the process may not mount one.
//   - Program: A panic, a loop, a stack overflow, unbounded allocation, an exit, an error without a code, a counter's
//     overflow and too many effects; divergence on one, two, three and five nodes; one arrival for 500 contracts whose
//     steps take 25 ms.
//
// The fifth release's node and program are built from the git history; --previous-release names another node executable of
// format version 6.
//
// Afterwards each backup is verified and restored to new nodes with a feed of their own. These are killed and restarted,
// queried, released and resumed. Requests to the endpoint that is not idempotent are resolved as unknown. Clients repeat
// the starts around the backup and 500 older ones, and send a proof to each contract that still waits. The checker joins
// that record to the source's record up to the backup, and judges the two as one history.
//
// # Separate machines
//
// Power loss, packet loss, slow disks and clock jumps need separate machines. There the check only serves the feed, drives
// the load and judges, and you run the nodes and inject the faults. The cluster must be new.
//
//	go build -o bin/ ./cmd/reprise ./tests/promisecheck ./tests/promisecheck/program
//	bin/promisecheck topology --feed client:7500 a0 a1 a2 a3 a4 b0 b1 b2 b3 b4 > topology.toml
//	bin/reprise credentials create --topology topology.toml
//	# On each host: reprise node init, then reprise node --credentials DIRECTORY. On the host "client":
//	bin/promisecheck drive record.jsonl --address a0:7400 --feed client:7500 --program bin/program --duration 5m \
//	  --reprise bin/reprise --credentials credentials --backups 2
//	bin/promisecheck check record.jsonl faults.jsonl --optional 'full-disk-named,operations.*,security.revocation-succeeds,releases.pause-stops,restore.holds-timers,retention.*,overload.*'
//
// After --duration the load continues for about a minute, until the alarms have ended. Backups are evenly spaced, and are
// restored to local nodes on the client after the load. Without --credentials, start the nodes with
// --allow-insecure-network and make security.* optional. Without --backups, do that for backup.* and restore.*.
// security.returning-nodes-deny needs a node that is away for about 10 s.
//
// End all faults 20 s before --duration has passed, and keep the client's clock steady. faults.jsonl has one line per
// fault and group:
//
//	{"fault":{"name":"power","kind":"crash","group":0,"slots":[1,3],"began":1799329108100000,"from":1799329108600000,"to":1799329113100000}}
//
// Times are Unix microseconds on the client's clock. The injection began at began, and the fault was certainly in effect
// from from until to. kind is crash, silence, slowdown, full_disk, clock_jump, maintenance or other. For a partition,
// slots are the nodes that cannot exchange messages with a majority.
package main
