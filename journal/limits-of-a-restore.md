# What a restore can prove

Four wrong results were documented as limits. Each was split into a part that a rule removes, and a part for which two runs give the
system equal inputs and require different results. The options were compared by reasoning; only the chosen ones were built.

## A store that loses its latest objects

A restore counted as exact if a group's last segments had vanished with their receipts. Only a dependency of another group revealed that, so a group with
local payments could lose up to a minute unnoticed. An archive without any receipts was exact too.

**With one store, a complete fix is impossible.** In run A all machines fail at time t. In run B they pay once more and fail 100 ms later, and the store returns to its content at t.
The restore reads equal objects, and no operator knows the stop time that precisely. A must continue without a manual step, and B must not.

| Option | Result |
|---|---|
| A seal that the source writes | A disaster leaves it no time, so every restore that matters would be lossy. |
| Require the stop time to equal the archive's end | The same. |
| Ask the bank automatically | A request with an unknown key pays. A look-up differs for each bank, and is the lossy procedure. |
| Send only requests whose keys cannot have changed | That is the inference which [held requests](restore-holds-and-timer-clock.md) replaced. It holds some request after nearly every disaster. |
| Release a claim only once another group has recorded it | It adds an epoch to each payment, and fails with one group. |
| **Receipts in a second store, the witness** | Any loss in either store is evident. It adds no request, because the receipt existed already. |
| Make every restore without a witness lossy | A durable store would need the bank's list after each disaster, or a second directory that adds nothing. |

Three rules were built, and each has a planted bug:

- `#witness=URL` moves the receipts. Only a rollback of both stores to nearly the same moment remains unnoticed.
- Exactness needs a proof: the receipt of each log's last segment or of its predecessor. Otherwise the restore is lossy.
- Each segment has the stored end of every group, instead of its own index in the cut. One group's loss is evident from any other group's next segment, within about a second.

`TestRestoresFromTheArchivePayEachJobOnce` rolls back either store. A single store is trusted to keep what it has acknowledged, as a majority of disks is.

## A transaction that the source has aborted

`restore release` compared deadlines with the source's stop time itself, so it missed requests that were issued later, as after a wait for a lock. The release now logs that time,
and `Apply` holds those requests too. Further restores and added groups inherit it.

Holding the expired IDs instead needed no new field, but a scan of all open transactions, and 24 bytes for each in every group for good.
The resumption time is in the state already, but would hold every transaction whose deadline fell into the downtime.

**Other aborts cannot be known.** After a backup, a transaction waits for a lock. In run A it times out and a client replaces it; in run B it still waits, and the client pays for another job.
The backup and the bank's list are equal, unless the system understands the bodies. Only the client knows, so its `Cancel` is one of the writes that it repeats.
The same holds for a child or a message of an expired transaction, which the source may have committed. Holding all open transactions would need millions of decisions.

## A revocation during an outage

`token revoke` already fails until the archive has the entry, and by default a restore invalidates all tokens. With `--source-credentials`, a failed revocation can be lost:
the store is equal whether or not it was attempted. Applying it only after the upload would keep a stolen token valid throughout the outage, which is worse.
The error and the plan now say to repeat it.

The review found a real loss beside it: `--revocations` replaced the archive's list, so an older file revived tokens whose revocation had been acknowledged. The lists are now merged.

## `node init` on all disks

Other groups notice one initialized group. For a whole cluster, [the earlier argument](reinitialized-disks.md) was that every input equals that of the first installation. It overlooked the clock.
`cluster init` now writes `init_expires_at`, 24 hours ahead, and `node init` refuses afterwards. So automation that replays the installation with the same files fails, however many disks are lost.

Within that period, with neither that field [nor credentials](init-without-an-expiry.md), or after a new `cluster init`, the inputs are those of a first installation. A new `cluster init` changes the CA, which clients refuse.
An incarnation that clients compare was rejected: a restarted client has none, and it needs a change in three client libraries.
