# Cursors inside a block

**Problem.** A cursor named the end of a block, so one entry with more than 4 MiB of outcomes blocked gRPC clients with the default limit.

| Option | Assessment |
|---|---|
| A second field for the offset | Clients that store only the cursor would get outcomes twice. |
| Bits for the offset in the cursor | Cursors would soon exceed a JavaScript number, or lose checksum bits. |
| The previous block's cursor plus the offset | Chosen. Two successive cursors are about a million apart, so the order and all stored cursors stay valid. |

Only the ends of parts of 1 MiB are valid offsets, so a foreign cursor is refused almost as reliably as before. An expired block has lost those sizes, and accepts any offset below its number of outcomes.
If two checksums leave a gap below the offset, the block is not divided there. For an offset of 1,000 the probability is one in two million, by calculation.

`tx watch` keeps its own offset, because `--limit` can stop anywhere. It had assumed that a batch never becomes shorter, and printed 90 outcomes again when one did.
It now collects batches until it reaches the offset, or until a heartbeat shows that a restore has shortened the history.
