# A snapshot waits for a peer's state hash

## Problem

Replicas compare state hashes, and the minority is rebuilt. That assumes independent replicas, but a snapshot is a copy. In simulator
seeds 2750 and 2895, a leader with an altered balance sent its snapshot to two followers before any majority had a hash to compare.
Three replicas then agreed on the wrong state, and the two sound ones discarded theirs.

## Options, compared on paper

| Option | Objection |
|---|---|
| Count replicas that share a snapshot as one vote | The lineage must be stored, and attestations need the same rule. |
| Offer a snapshot only once it is confirmed | With two nodes down, the log is already compacted and nobody is left to confirm. |
| Complete a snapshot only once a majority has the same hash | A follower that hears only the leader never compacts its log. |
| Complete it once one peer has had the same hash at a later index | Built first. Damage can end before that index; see below. |
| **Take it at a full audit, and complete it once one peer has had its hash at that index** | Two replicas with identical damage confirm each other. |

One peer suffices because no unconfirmed state is ever copied or reloaded, so two replicas can only be damaged independently.

## Details

- The peer's hash is compared with the hash in the snapshot. The replica's own audit may be earlier, and 3 of 10,000 schedules altered the state in between.
- Only the hash of a full audit counts. The other 49 of 50 omit the open transactions, and confirmed a snapshot with a damaged
  input in 8 of 8 scripted schedules. A waiting replica asks for a full audit in its status, instead of waiting up to 5 s.
- Hashes are taken every 100 ms instead of 500 ms, which shortens the wait. An idle group has an entry every second.
- A follower that needs the leader's snapshot applies nothing, so its own is never confirmed, and consensus loads no snapshot while it
  writes one. The follower therefore abandons its own as soon as the leader's arrives. A first version guessed that from 1.5 s
  with a leader and without progress. It reported a fault in 27% of the schedules, and in seed 101215 the leader was lost first: the node
  kept saying that it was receiving a snapshot, which hid its request for an operator.

## Equal hashes at a later index prove nothing

We had assumed that states never converge once they differ. In 3 of 30,000 schedules (703498, 714951, 723325), a damaged
participation entered a snapshot, a later full audit agreed with the peers all the same, and the snapshot was loaded: a record
can be deleted without a trace of its damage. A backup's checkpoint had the same gap, one entry wide.

| Option | Objection |
|---|---|
| Hash every record when it is deleted | It encodes records that today never leave the cache. Not built. |
| Peers hash on request, at the snapshot's index | They are past that index when the request arrives. Not built. |
| **Snapshots: wait for the next full audit** | Under format version 2, the snapshot is written again if the statuses with that audit's hashes are missed. From version 3, later hashes cover the audit through the output chain. |
| **Checkpoints: the cut's entry first adds the whole state's hash to the output chain** | It needs format version 3. |
