# Admission ignored the node's memory

Found in the project's records, and reproduced by independent checks of overload and of fetches, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Nodes with 2 GiB were killed instead of refusing starts, without an alarm. | The limits were constants, and omitted pending fetches. | They follow the node's memory. The alarm `memory` begins at 80%. | `TestMemoryShortageRaisesAlarmAndThenRefusesOnlyStarts` |
| One sender's surplus blocked all early messages, and at 2 GiB all proofs. | The buffer had one limit, and admission did not evaluate filters. | A derived index counts bytes per sender. A message that matches a waiter is always admitted. | `TestFullMessageBufferRefusesOnlySurplusMessages` |
| While a service hung, the leader kept every fetch that had timed out. | A job left the backlog only through a free slot. | A backlog is compacted once most of its jobs have ended. | `TestEndedFetchesLeaveTheBacklogWithoutAFreeSlot` |

**Cost.** A node below 32 GiB admits less state than before, and one below 16 GiB fewer messages. Listing a message updates one map.

**Limits.** Clients without credentials choose their sender, and clients without a sender share one. The growth of memory in the two-hour soak run was not investigated.
