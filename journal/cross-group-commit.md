# Committing across groups

[home-commit.md](home-commit.md) has since removed the prepare in the home group.

This entry was written afterwards, from the commits and the entries that it names. Nothing was measured for it.

## Problem

A contract has its home in one group and its accounts in up to two others. Its effects must apply in all of them or in none, through
any change of leader, and a group without a majority must delay only the transactions that involve it.

## Decision

Commit 76865a4 has the protocol that still holds; no other was built.

- Messages between groups are replicated state: `Apply` appends them to an outbox. The receiver accepts chunks in order only, and
  acknowledges what it has applied. After a timeout or a change of leader, the sender starts again behind the last acknowledgment.
- Commit is two-phase, and only the home group's log decides. The participants prepare while the replicas replay.
- An abort waits up to 3 s for its participants to release, so that a client that sees it can use the funds. After that it is reported
  with `release_pending`.

The price is that a prepared participant never times out. Reads of its keys fail while the home group has no majority.

## What failed

| Attempt | Result |
|---|---|
| One limit on the whole outbox | One unreachable group made the sender refuse every start. The limit is per destination since 5c2491a ([scripted-schedules.md](scripted-schedules.md) compares three rules). |
| Sending chunks in paced rounds (684d07f) | It raised the p99 at 30,000 contracts/s on 48 groups from 98 to 106 ms, and 626740b removed it ([scale-out.md](scale-out.md)). |
| Trusting a group to remember what it has sent | A group that was initialized again served empty balances. It now stops (62dda29, [lost-group-state.md](lost-group-state.md)). |
