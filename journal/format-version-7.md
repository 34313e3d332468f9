# Opening format version 7

The fifth release (bb8b64f4) has format version 6. The new commit path changes `Apply`, so its data needed a bridge first.

## One previous format

Until now, each release imported the rows of every earlier format, and ran the executables of every SDK. Both cost code on the commit path: a check for
quarantined keys in each request, a pinned payload for each message, and branches for worker protocol 1 in replies and migrations.

| Option | Cost | Verdict |
|---|---|---|
| Keep importing formats 2 to 6 | Each new field must be derived from five kinds of rows. The wrong answers of the first three SDKs stay. | No |
| Import only format 6, and let `reprise` choose among three bridges | The bridge of format 5 accepts only a commit to version 6, so it cannot lead to 7. | Impossible without changing a frozen bridge |
| Import only format 6, and let its bridge run the earlier ones | Two pauses from the first four releases. | Chosen |

The bridge is the fifth release, so it already had the importers, the quarantine and the old worker protocol. It also decides what blocks an upgrade, and
reports that as text. The present release therefore has no code that recognizes an old executable in its state, apart from one refusal of a rollback.

## What the plan had missed

- **An active deployment blocks too.** Refusing only for open transactions would have left programs whose every start fails. A route cannot be removed, so the remedy is to deploy a rebuild.
- **An inactive deployment could return,** by a rollback or as the fallback of a child. Audits need its entry, so the export keeps it without its manifest and activations.
  The first version then accepted a rollback that changed nothing; the test of the first SDK found that.
- **A restore must finish before the migration.** Clients repeat the starts that followed the backup. On a rebuild of the first two SDKs those got other
  idempotency keys, and the service's list had orphans. The recorded backups of formats 2 and 3 failed that way.
- **A node can miss two upgrades.** The bridge of format 5 would have waited forever for a commit to version 6. A request now states its caller's version, and
  a node gives the earlier bridges a commit that matches no state. They hand over, and the node rebuilds itself.
- **Restores use the quarantine of transactions,** so only that of keys could go with the old formats.

## Resized clusters

| Case | Decision | Why |
|---|---|---|
| A retired group | Skipped | It has no nodes. |
| A removed group that is not retired | Converted, without comparing its streams | Consumers may still read its outcomes. Left on the bridge, it would take the commit for a missed upgrade after losing its leader, and discard them. |
| A group that is only announced | Refused while its nodes run | It has no serving leader that could seal it. |
| A move in progress | No new code | A draining source already aborts it. |
| An unfinished resize | The target is exported | Format 6 would have dropped it, as a restore does. Pausing the moves around the upgrade was rejected, because a killed command would leave them paused. |

The first version took the number of groups from any node. One that had just restarted still had an old shard map, so the command took a group with shards for an
announced one. The count now also comes from the leaders' streams.

## Archives

A cut of format 6 restores as lossy. Its receipts could prove it complete, but the orphans and the aborts after the cut need a replay that only the bridge can run.
`reprise-format6 restore` is exact, and its cluster is then upgraded, so a second set of export commands was not built.

[The pause of an upgrade](upgrade-pause.md) is a separate decision.
