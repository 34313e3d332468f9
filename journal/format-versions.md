# The replicated format version

[version-2-conversion.md](version-2-conversion.md) has since replaced the rolling upgrade from version 2. The mechanism stays for later versions.

## Problem

Replicas compare state hashes, and one that differs is rebuilt. A release that changed `Apply` would therefore
not merely disagree with its predecessor during an upgrade: the minority would discard its data.

## Options

| Option | Assessment |
|---|---|
| A command in an entry raises the version | The previous build (commit `200e6a8`) ignores unknown fields. It would apply that entry, diverge and be rebuilt. |
| The entry's own `format_version` raises it | Chosen. That build already stops, with its data intact, at an entry or a dump of another version. |
| The leader raises it as soon as all voters support it | No time to observe the new release and go back. It also knows nothing of the other groups. |

Version 1 is stored as zero, so its root and its state hash are unchanged. A node that does not report its range,
in its status or through the API, counts as version 1. A group without an entry starts at the highest version that
its running nodes support, so no file has to say whether a directory is new.

The peer handshake was left as it is. It compares a protocol version, not releases, and the new fields are optional.

## Tests

An executable with a linker-set limit stands for the previous release. It shares this tree's `Apply`, so it cannot
reveal a change that lacks its guard. For that, 1,747 entries of nine simulated schedules were recorded with commit
`200e6a8`, with the state hash after each and 28 dumps. A unit test replays them.

The rolling upgrade test also passed with the real executable of `200e6a8`, in each of three runs: ten nodes killed and
replaced under load, one taken back onto a snapshot that the new release had written, no failed transaction and no
rebuild. After the version was raised, that executable exited at the snapshot and at the log.

A wrong assumption: a node was expected to exit at any unsupported snapshot. It did so only for its own, and
downloaded a leader's again and again. It now exits there too; that build cannot be changed.
