# The receiver checks a node's address, and the members stay outside the logs

## Problem

A machine with an edited topology file could take the slot of a running node. Its only check was its own: at start it asked its peers for its address,
and took silence as consent. That had grown two timeouts (300 ms and 10 s), two quorum sizes, remembered objections and a test for terms, in
[several](unannounced-machine-with-slow-peers.md) [successive](unannounced-machines-confirm-each-other.md) [fixes](unannounced-machine-retires-certificate.md).
It still failed after `node init`, and for a machine that reached no original peer.

Separately, a cluster that was recreated under the same `cluster_id` before a reboot inherited its predecessor's retired groups from the registry's runtime file.

## Options

These were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Members, keys and revocations in the log of group 0, with a cache on each node | A paused node must refuse a revoked token, so its cache needs a lease. If only group 0 grants it, every authenticated request fails five seconds after group 0 does. |
| A copy in every group's log | Tokens would need a serving leader, which a sealed, restored or empty cluster lacks while its operator needs one. |
| Only addresses and keys in the log of group 0 | The quorum protocol stays for revocations, so there are two mechanisms. Group 0 cannot commit the address of a disk that it needs for its quorum. The bug remains too: the unannounced machine has no log to read, so the receiver still has to check it. |
| Store the initial addresses at the first start | A stopped cluster could no longer be renumbered by editing its file. |
| Compare the addresses of the whole group in each handshake | A member with an edited file would lose all its links instead of one, and `cluster replace` could lack its majority. |
| **Each sender states its address, and the receiver compares it with its own record** | Chosen. |

## The rule

Each peer handshake and each call between nodes carries the sender's client address and generation. The receiver refuses another address than the one that it has
for that slot, unless the generation is higher than its own. No timing is involved, and the sender's file and disk do not matter.
The refusal of a call carries the slot's entry, which is how a replaced machine learns of its successor.

The client address stands for the machine, because peer addresses may lead through proxies. All calls are checked, not only those of the registry: five new machines agree on an
empty registry, and would otherwise forward requests with revoked tokens. A refused machine synchronizes with no original node, so it cannot retire a certificate.

A directory without a replica opens one only after three members have accepted the process. It can be of no use earlier, because every election needs three disks with data.
A node with a replica starts at once, and no longer waits up to 300 ms for its peers.

The first version lost a diagnosis: an empty node whose file had other groups waited forever, because only its replica had noticed that. `TestTopologyWithOtherGroupsIsRefused` found it.
The waiting node now exits if a majority refuses its groups, and shows any other error of its calls in its status and its log.

**Limits.** A member that is restarted with an edited file refuses the original machine of that slot and accepts the new one, and logs the refusals. The other members do
the opposite. Five new machines that have all had `node init` are a second cluster. The original nodes refuse it, but its disks must be erased before `cluster replace`.
The check is against mistakes: the holder of a valid node certificate can state any generation.

## The runtime file

It is now compared with the data directory instead of being merged into it: a store is intact if its disk has every entry of the file. The format is unchanged,
because the bridge reads and writes it during an upgrade. It still replaces a registry file that exists but is damaged.

A store that is not intact must delete the file before it reports a write. Otherwise a second old disk, which has the file's entries but not that write, passes as intact.
`TestIntactStoreHasEveryReportedEntry` fails without the deletion.

The cost is that an old or empty disk no longer gets its entries back from the file, and has to synchronize like its log.
The marker of the log still stops a recreated group in the same boot, on purpose, and its reason asks for another `cluster_id`.
