# Opening the data of the fourth release

The schema changed after the fourth release (6d1d6744, format version 5), so later builds refused its data. The version is now 6.

## The release was no bridge as it stood

The plan was to run it unchanged with `REPRISE_FORMAT5_SUCCESSOR`. Reading it showed four obstacles, so the bridge is one commit on top of it. Its `Apply` is unchanged.

| Obstacle | Consequence | In the bridge |
|---|---|---|
| No exporter for an archive | Only backups could be restored. | `export-archive` replays each group to the cut, and then exports like a backup. |
| A node without a successor reports the commit of the upgrade to version 5. | In a rolling restart, a bridge takes it for the new commit and discards its replica. | It accepts only a commit with the new hash tag. |
| Each start deletes `upgrade.tmp` if that old commit exists. | Nodes that restart around the commit lose their converted state. If three of a group do, it cannot rebuild. | It keeps a state with the new tag. |
| A restart forgets the committed stages of rows on disk. | The upgrade's own restart would hide payments until the conversion. | It reads whole rows for its indexes, so it starts more slowly. |

The second and third concern only clusters that were converted before. `TestClusterIsConvertedASecondTime` fails without either fix, and the
interrupted upgrade in `tests/compatibility` without the last. The first versions of both tests passed without two of the fixes.

Two bugs of the release do not affect the rows. It never stored a message's `recipient`, so there is nothing to export. The two fields that make its replicas diverge
are not exported. That divergence can still occur on the bridge, and in the replay of an archived log, because its fix changes `Apply`.

## Decisions

- **Two bridges, each leading directly to 6.** Rows do not depend on the version, so the first bridge is unchanged. A chain through version 5 would pause twice.
- **The version is in the converted hash.** A commit has only an attempt and hashes, and the first bridge cannot change. The tag also stops a conversion in which
  the fourth release has started some of the bridges: equal rows could give equal hashes in two versions. The comparison keeps 48 bits.
- **No cut has two versions.** A point's shard map epoch has the version in its high bits, and the existing rule for epochs does the rest.
- **A cut of version 5 is always lossy.** Its archive has no receipts, no record of other groups' progress and no revocations, and the fourth release called restores exact that were not.
  The bridge therefore needs no list of orphans.
- **Addresses are compared before the pause.** Converted nodes refuse a peer with another `client` address, and after the commit only a backup leads back.

## A test that hung

The interrupted upgrade timed out once in about eight runs, after 187 s, at the end of a node's graceful stop. The logs were lost. The code has one wait of that length:
a leader that has inherited a non-idempotent claim from a killed node waits for the endpoint's timeout, which equaled the test's, and stops only 2 s later. The
endpoints now have 20 s outside the recording. Thirty-odd further rolling restarts showed no other hang.

## Not handled

The hidden `cluster resize` of the fourth release could announce groups that never got a shard. The upgrade converts only the groups of the shard map.
A later test found nothing to convert: the nodes of such a group did not come up on that release, and its code panics at their start. With empty directories they start on the present one, and get their shards
(`TestGroupThatTheFourthReleaseHasAnnouncedGetsShardsAfterTheConversion`).
