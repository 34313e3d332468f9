# Checking order and conflicts in the simulator

## Problem

The simulator passed 30,000 seeds while late messages beat timeouts, wake-ups reordered messages and conflicting starts
were dropped. It checked that a match was valid and a timeout not early, but never which of the two had to happen.

## Options

- An exact model of who holds each message would repeat the engine, including tentative grants and releases in flight,
  and would share its mistakes.
- Bounds need only the log. A channel message is certainly available if fewer other transactions have ever asked for it
  than it has consumers. A lock is certainly late if a running transaction holds it when the owner's clock passes the timeout.

We chose bounds. On the few shared keys of random scripts they would rarely decide, so further actions contend for keys
and IDs of their own. In seeds 1 to 800, a message won after the timer was due in 177 schedules, an accepted message
lost in 81, and 248 had a deadlock.

## What was learned

- Of the 13 planted bugs for these rules, 11 are caught by seed 22, a timeout that a rejection restarts by seed 123, and
  a late lock only by seed 882. The last needs the home group to be silent for 250 ms right at the timeout, so a scripted
  schedule covers it too.
- The first version of that schedule also passed under format version 2: a restarted group fires a single timer before
  it hears from the owner. With 2,000 earlier timers it fails there under 4 of 4 seeds.
- The attestation check failed when the last step rejected a message. The leader runs that step before the marker is in
  the record, and followers after. The check now accepts a record without its trailing markers, and nothing shorter.
- The default TTL needs no shortened limit: a stopped group passes seven simulated days in 3 s.
- Random schedules have no restore. The order after one is checked on state machines that are loaded from each backup.
- Format version 2 overlooks publications with equal address hashes, so no seed has both an upgrade and the 2-bit hash.
- A void, predicted step can issue an operation with the digest of a later one that continues a rejected wait. The checker
  first took the timer's start from the void one, and reported early timeouts.
- A message that was accepted under format version 2 has no time, so it can still beat a later timeout. The check allows that.
- A planted bug that skips the checksum of cached values was not caught by 2,122 seeds, and is not in the list.

## Bugs that the conflict check found

- A leader with a damaged input in its cache answered a retry with a conflict. The confirmed hash omits open transactions, so
  such a conflict now waits for a confirmed full audit that includes the cached copy. That costs one entry and a write-back of
  the caches per batch of conflicts. A duplicate does not wait.
- A message that was admitted between the proposal and the application of the raise to version 3 got no content digest, and
  other content was then a duplicate. Admission now uses the version of the entry, not that of the applied state.

## A bug that the order check found

After an outage, a monotonic timer set an operation's timeout time to the lagging log time. A wait that continued after a
rejection sent that time to the owner, whose correct clock made an earlier message look late. The time now includes the margin.
