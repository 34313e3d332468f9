# A migration compares what both programs read

## Problem

A migration compared only requests. After the JSON name of a reply's field was changed, the replay made the same requests
and then paid 98,000 instead of 112,700. The previous release's dry run accepted 7 of 7 such transactions.

## Options

| Option | Assessment |
|---|---|
| Compare hashes of the types or of the decoded values | Refuses every added field, a usual reason to migrate. Not built. |
| Require the target to read every recorded field | Refuses every reply of a service that sends more than the program needs. Not built. |
| Compare the values encoded again | Misses two swapped tags, which encode to the same JSON. |
| **Both replays report each decoded value by Go field, by JSON name, and the fields that it ignored** | Common fields must be equal, and the target may not ignore a field that the source read. |

Nothing is logged, so `Apply` is unchanged. A held transaction may get a value where the source read zero or failed,
because that may be the panic that the migration repairs.

## Workers of protocol 1

They report nothing, so the leader replays a copy of the record in which the fields in question cannot be decoded: `[1e999]`
in JSON, a malformed time in CBOR. If the step changes, the worker reads one of them. A second probe invalidates the whole
value. If even that changes nothing, the program ignores the error, the first probe proves nothing, and the migration is refused.
Probes run one at a time, at most 512 for a transaction.

A protocol 1 worker also gets only the CBOR part of a newer value. The other worker replays both forms to show a difference.

Probes show which recorded fields a worker reads, not where it stores them. They cannot find swapped tags, a changed
`UnmarshalJSON`, a field of type `json.RawMessage` in a reply, or an existing field that now gets a name which the source
ignored. Between two workers of protocol 1, they also miss a source that ignores decoding errors. Rebuilding unchanged code
with the new SDK, and migrating to that first, avoids all of these.
