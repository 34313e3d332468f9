# The home group does not prepare

## Problem

A group prepared its own transactions: two messages to itself, a prepared credit, and an entry per account that reads and failing
reservations waited for until the replicas had attested. Earlier probes put that at 1-2 µs of `Apply`. I did not measure it apart from
[one-record-per-transaction.md](one-record-per-transaction.md). Dropping every prepare breaks snapshot reads, so other groups still prepare.

## Decision

Once a transaction is attested and the other participants have prepared, its home group checks its own effects and applies them, in the step
that decides. The timestamp is above its clock and at least that of each prepare. A prepare had four purposes:

| Purpose | Why the home group does without |
|---|---|
| A read must see a commit that may have been acknowledged | Nothing is acknowledged or sent before the deciding entry, which has applied the home group's effects. |
| A read at T must see all of a commit or none | The read raises the home group's clock to T. An earlier decision has been applied, and a later one is above T in all groups. |
| A commit must not fail | The home group can still abort. Its check for overflow counts the credits that it has promised to other groups, so those win. |
| A failing reservation waits for funds that may have been reported | An undecided transaction has reported nothing, so `insufficient_funds` is a correct answer. |

Start checks are not part of this: they need the leader, and the commit still waits for them. A transaction that was prepared in its home
group under format version 2 loses that prepare in the conversion. It was undecided, so the same argument covers it.

## Visible changes

- A read no longer waits for transactions whose home owns the key. With one group it never waits.
- A reservation that fails while a finished transaction of the same group awaits its attestations is refused at once. It used to wait, and could then succeed.
- An overflow in the home group aborts at the decision, not at the last step.
- Inspection shows prepared credits only for transactions of other groups.
