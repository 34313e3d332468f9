# A full pool of responses ended streams

**Found by** an independent check of the [limits on responses](response-memory.md), by a model. Those limits introduced it.

**Symptom.** Of 30 streams that caught up at once, 16 ended with `overloaded`. Smaller batches made that rarer.

**Cause.** A batch that did not fit into the pool of unsent responses failed its stream. The conversion of a batch also ran outside any reservation.

**Fix.** The server drops that batch, and resumes from the last cursor that it sent after 250 to 500 ms. Each resumption begins with an empty batch, which is the
heartbeat. Waiting with the batch in hand was the first idea, but 32,768 waiting streams would then hold the memory that the pool denies them.
The conversion runs within the reservation for loading.

**Cost.** A dropped batch is loaded again. At most eight load at once.

**Test.** `TestStreamOutlastsAFullResponsePool`, which fails without the resumption.
