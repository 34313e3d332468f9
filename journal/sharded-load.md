# One population on several players

## The problem

In an earlier probe, six players with eight cores each ended at 244,000 contracts/s, and the cluster's own limit stayed unknown. Their balances and reads were not checked, because that needs all their files on one machine.
The aim is 16 players, 1,000,000 contracts/s and 30 million suspended contracts, without a shared file system.

## What grew with the number of players

The guess was the parsing of the whole trace. The code had four costs that each player paid for the contracts of all:

| Cost | Per contract of the whole load | Now |
|---|---|---|
| Parsing and indexing the trace | 8.3 µs for a file of a million contracts, and the parsing once more during the run | Each player generates its own contracts. |
| The outcome streams of all groups | 2.5 µs in `BenchmarkPlay`'s profile. Each leader also encodes its stream once per player. | A player follows only its home groups. |
| Calls to all groups | It depends on the groups, not on the rate: the earlier probe's one player used 90 µs per contract on 48 groups. | A player sends its starts and proofs to its home groups. |
| The logs of all feeds | About 100 bytes before compression | The feed filters for each player. |

What remains is flat. `BenchmarkPlay` at 60,000/s on two groups costs 23 µs per contract on three shared cores: 8 on the sending goroutine, of which 5.5 are in the client, 4 in the client's calls, 2.5 in the outcome stream and 2.3 in the generator.
At 62,500/s a player then needs 1.5 cores, and half of its one sending goroutine. I left that alone. The summary reports the longest delay of a player, so a run shows whether one was the limit.

## Dividing the contracts

| Option | Result |
|---|---|
| By a hash that is independent of the home group, as `play --shard` did | The API has no filter for outcomes, so each player receives all, and each leader serves 16 streams and 16 times the calls. |
| By a prefix of the ID, with a new filter in the stream | It removes the players' cost, but not the leaders'. |
| **By the shard of the ID** | Chosen. If the players divide the groups, each leader sees one gateway, as in the standard profile. The generator counts up the last digits of an ID until it fits. |

This favors the cluster over 16 gateways that each call every group. A count of players without a common divisor with the groups, such as 13 on 48, measures that case.

Each player has its own voyages, so 16 players send more arrivals than one would, each for fewer contracts. Only the arrival of `--wake` is shared.

## The joint check

| Option | Result |
|---|---|
| Compact results, checked afterwards | A read of the top carrier is exact only against the timestamps of its 4 million commits. No summary of a few MiB has those. |
| Send the reads to all players, and add up their partial sums | It is small, but a second implementation of the rules, and it cannot check each reservation. |
| Send all rows to one player | 50 million contracts in one process, through one link. |
| **Send each side of a contract to the player that owns the account** | Chosen. The rules are those of one player, and every test of the checker now also runs on 2 and 5 players and requires equal violations. |

The feeds relay the messages. Direct connections would halve the traffic, but need a list of addresses and a second set of open ports, and the feeds already carry the barriers and the clock.

A probe with synthetic answers ran 16 players in one process on three cores, through one real feed, at a quarter of the aim: 7.5 million suspended and 5 million new contracts.
The check took 51 CPU seconds and the summary 6. The players exchanged 391 MiB, of which the owner of the top shipper received 58. The process peaked at 10 GiB. The full size was not run on this machine.

Latencies are merged as sorted lists of distinct values. Exact values would be about 15 MB per player, by an estimate, so several players round up to 11 bits. One player's figures stay exact.

## Stalled reads

The earlier probe's readers "sent under half as many" during an outage. At 150 reads/s, the limit of 1,024 first attempts cannot have been reached. The limit of 128 retries probably was: a read that had timed out once waited behind those of the paused group,
and `sent_ms` is the time of the answered attempt. At higher rates the first limit would have blocked every read. First attempts now have no limit besides their timeout, and retries one of 16,384.
