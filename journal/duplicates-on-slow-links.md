# Duplicates still filled a link below 8 Mbit/s

This is the part that [the limit on retransmissions](stream-retransmissions.md) left open. An independent check with limited bandwidth, by a model, found it.

**Symptom.** After a stall of 3 s, most bytes on a link of 2 Mbit/s were duplicates, without end.

**Cause.** A timeout cannot distinguish a loss from a delay, and any fixed rate of repetitions exceeds some link.

**Fix.** After a timeout the sender names its last sent chunk, in a frame that follows the chunks on their connection. It repeats them only if the
receiver reports that it lacks one. The report names the transmission, so all reports about one loss cause one repetition.

On real processes, with 1.2 Mbit/s of map values on a link of 2 Mbit/s and a stall of 3 s, 399 of 400 transactions committed within the 40 s, the last in 0.15 s.
Before the fix 135 did, the last in 25 s. Each figure is from one run.

**Cost.** A loss of up to 16 KiB is repaired one round trip later. A leader of the previous release reports no gap, and still gets the limited repetitions.

**First attempt.** The same fix shared commit `56ce737d` with [the relays](failed-link-between-leaders.md), which caused an outage, and was undone with them.

**Test.** `TestStallOfASlowLinkCausesNoDuplicates`.
