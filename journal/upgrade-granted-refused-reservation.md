# The upgrade granted a refused reservation

**Found by** an independent check of the upgrade, by a model.

**How it showed.** A reservation in another group was refused after 256 KiB of answers with lost values, and the counter was funded later. After the upgrade the amount was reserved, so a transfer aborted with `insufficient_funds`.

**Cause.** The sender [repeats the end of its stream](chunk-guards-stopped-correct-groups.md). The receiver recognizes a repeated request by its hold, and a refusal leaves none.

**Fix.** The leader omits a reservation from a chunk that may repeat if the transaction's record has its refusal and the operation is not pending again. `Apply` is unchanged.
Such chunks are decoded once per copy; the cost was not measured.

**Tests.** `TestUpgradeDoesNotRepeatRefusedReservation` and `TestUpgradeSendsPendingReservationAfterRefusedOne`. The original case with real processes commits the transfer (two runs).

**Open.** If the refusal was still in flight when the nodes stopped, and the counter was funded meanwhile, the request is repeated and granted (`TestKnownIssueUpgradeGrantsReservationWithRefusalInFlight`).
The home group could release that grant, but only by a change to `Apply` under version 3. An intact log of an executable that repeats operation IDs would then replay differently, so this was not built.

**Failed attempt.** A prototype omitted every reservation from a chunk that may repeat. That passed the open case, but a request that had never been sent got no answer
(`TestUpgradeSendsPendingReservationAfterRefusedOne`). The sender's log is the same in both cases until the refusal arrives.
