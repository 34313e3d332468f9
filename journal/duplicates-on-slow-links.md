# Duplicates still filled a link below 8 Mbit/s

This is the part that [the limit on retransmissions](stream-retransmissions.md) left open. An independent check with limited bandwidth, by a model, found it.

**Symptom.** After a stall of 3 s, most bytes on a link of 2 Mbit/s were duplicates, without end.

**Cause.** A timeout cannot distinguish a loss from a delay, and any fixed rate of repetitions exceeds some link.

**Attempt** (commit `56ce737d`, undone). After a timeout the sender names its last sent chunk, in a frame that follows the chunks on their connection. It repeats them only if the
receiver reports that it lacks one. The report names the transmission, so all reports about one loss cause one repetition.

**Cost.** A loss of up to 16 KiB is repaired one round trip later. A leader of the previous release reports no gap, and still gets the limited repetitions.

**Why it was undone.** It shared a commit with [the relays](failed-link-between-leaders.md), which caused an outage. It sent no duplicate byte in the simulator, and a
build without the relays recovered from that outage's trigger in one run, so it can probably return alone.

**Test.** `TestKnownIssueStallFillsASlowLinkWithDuplicates`.
