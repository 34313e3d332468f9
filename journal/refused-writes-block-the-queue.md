# Refused starts kept the Go client from sending others

**Found by** an independent check of the clients, by a model.

**Symptom.** While one group was down, a healthy group refused the starts that involve it. With 12,000 of them queued, the client never
sent a start that needed only the healthy group. Earlier attempts to reproduce this had queued less than the 40 MiB that can be in flight.

**Cause.** Retries returned to the front of the queue, so every round sent the same refused writes.

**Fix.** Writes that were refused with `overloaded` go to the end. Under overload the oldest write is thus no longer the first to be accepted.

**Test.** `TestRefusedStartsDoNotBlockOtherStarts`.
