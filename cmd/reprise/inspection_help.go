package main

// These are the long descriptions of the inspection commands.
const (
	describeHelp = `Show what a transaction waits for, holds and has recorded.

  - A participant group that does not answer within 4 s is named as unreachable. The home group then replays
    the record to tell which keys the transaction waits on. Without its home group a transaction cannot be
    described.
  - The abort waits for names what delays a cancellation or a deadline, and Requests with effects what a
    service may have processed.
  - Fetch attempts are counted by the present leader. An error never contains the endpoint's URL or headers.
  - A replica has attested, dissented (with the reason), abstained, is pending, or was absent from the
    verdict. A dissent that aborted the transaction is stored with it. Of late and ignored dissents, the
    leader remembers the last 1,024.
  - A message that another open transaction has consumed is not listed. Neither is one that was sent to
    another key.
  - A message is also unmatched if the transaction has rejected it, which adds a choice of the kind rejection,
    or if it was accepted after the timeout.
  - A wait whose timeout has passed names the groups that have yet to confirm it, in JSON as
    unconfirmed_groups. Restore their majority.
  - A finished transaction shows its choices, effects and attestations until the retention period has passed.
  - Each message, grant, read and reply has the time at which the home group recorded it, and a fetch has its
    failed attempts. --json adds a timeline, in which the remaining events have only an order.

What ends each kind of wait:
  message            A matching message. Up to 16 unmatched ones per key are shown, with the reason.
  sleep              Time.
  lock               The outcomes of the holders, of which up to 16 are shown.
  reservation, read  The outcome of the prepared transaction that delays it.
  fetch              A final reply, or 'reprise tx resolve' for a held request.
  step               A worker. Check the leader's alarms if it lasts.
  pause              'reprise deployment resume'.
  migration          'reprise deployment migrate'.
  verdict            A majority of attestations.
  prepare, release   A majority in each group that has not answered.`

	listHelp = `Open transactions come first, earliest deadline first, then finished ones, latest first. --limit is 50, and 0
lists all. --cursor continues a list with the same filters, also after a change of leader. Once a group has
not answered, all later pages omit it: each continuation names it and exits with 6. Begin a new list when the
group is back.

A list is not a snapshot. It omits the open transactions that start after its first page, and those that wait
for the release of an abort (at most 3 s). A transaction that finishes meanwhile can appear as open and again
as finished. Past the retention period a transaction matches no filter on its program, labels, deployment or
age.

Ages are measured by the caller's clock.`

	watchHelp = `Print each commit and abort as it happens, until interrupted.

It begins with the next outcome, or with --from-start or --cursor. --id-prefix filters the outcomes. It ends
at an interrupt or after --limit outcomes, and prints its cursor. A continuation omits nothing, and begins
after the last printed outcome unless a restore has replaced it. If a group has never answered a watch that
began with the next outcome, the command warns, and the cursor continues that group from the first outcome of
its history.`

	reservedHelp = `Show the reserved and prepared amounts of keys, or of every key that has any.

Without keys it lists every key that has a reservation or a prepared credit, in no order; otherwise up to
1,000 given keys. Only transactions of other groups prepare. Their credit is added if they commit, and the
matching debit is part of the reserved amount. Each row is one moment, but the rows are not a snapshot. The
command never waits for a transaction.`

	valueExportHelp = `Write all values, or those under one name, as of one timestamp.

Each row has counter, key, amount and timestamp, or map, key, the JSON value and timestamp. Rows have no
order, and omit amounts of zero. --format is jsonl or csv (RFC 4180). In CSV, a name or key that begins with
=, +, -, @, ', a tab or a line break gets a leading ', so that a spreadsheet does not evaluate it.

An export is a snapshot read of all groups, and blocks no transaction. Start it again if it fails because:

  - a group has no majority, or its leader changes;
  - the reader of the output makes a group wait for a minute;
  - more than 2,097,152 values, or 256 MiB, of one group change before they are exported.

A group serves four exports at once. An --output file appears only when it is complete; otherwise check the
exit status.`
)
