# A fence delayed receivers that could not receive its message

**Found by** an independent check of the fences, by a model.

**Symptom.** In that check, 10,000 transactions that each selected their own sender on a shared key, and a key of another group, took
74.7 s instead of 4.6 s. A cancellation that was sent 3 s after a proof won against it. One undecided sender stopped all receivers
of its key.

**Cause.** A fence compared only the key, so each tentative grant delayed the next message by a round trip.

**Fix.** The fence of a channel message is latent until a wait may match that message (`latentfence.go`). From then on it delays the
whole key, because the delayed receiver competes with the others for later messages.

**Cost.** One index item per latent fence and term, and up to eight waiters are compared with each new fence.

**Tests.** `TestTentativeGrantDelaysNoReceiverWithAnotherFilter` and `TestPreparedMessageDelaysNoReceiverWithAnotherFilter`.

**Later.** [Fences became listed messages](fence-blocks-its-key.md), which replaced latent fences.
