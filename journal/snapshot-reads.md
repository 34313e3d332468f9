# Snapshot reads without stored versions

## Problem

A read at timestamp T needs each key's value at T, while commits arrive out of timestamp order. The starting design keeps recent deltas for
every counter, which costs each commit on each replica, also when nobody reads.

## Decision

The read protocol already has a first phase at each leader, and T is at least the clock sampled there. Every commit applied before the
sample is therefore at or below T, and only later ones need to be told apart. So the first phase samples the values too and registers the
keys, and the leader collects changes for registered keys only. The cost without reads is one length check per entry, nothing is replicated,
and the same code serves maps.

The price: a change of leader between the phases restarts the read. And a duplicated opening message can create a second session with a later sample,
so a session refuses a T below its own clock.
