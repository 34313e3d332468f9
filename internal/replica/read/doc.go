// Package read implements snapshot reads of counters and maps across groups, without stored versions and without
// locks. A Coordinator on any node talks to the Server on the leader of each group that owns an address. Both are
// confined to the state loop of their replica.
//
// # Protocol
//
//  1. Open. The Coordinator sends each Server its addresses. The Server asks the homes of the transactions that are
//     prepared on those addresses for their clocks, and confirms its leadership with a read index. Once the values are
//     cached, it samples them and its own clock, and starts to collect the changes of the addresses. When each of those
//     transactions has an outcome or its home has answered, the Server replies with the highest of these clocks. Unless
//     all homes have answered, it uses its present clock instead of the sampled one.
//  2. Complete. The timestamp T of the read is the highest reply. Each Server raises its group's clock to T through the
//     log, and waits for the transactions that are prepared on the addresses at or below T, unless the watermark of their
//     home has reached T. It replies with the sample plus the collected changes at or below T.
//
// If one group owns all addresses, its Server completes the read without a second request.
//
// A timeout or a change of leader restarts the read under a new ID. An export is a session over all addresses with one
// prefix, whose caller acts as the coordinator and reads the values in pages; see valueExport. It uses neither the homes'
// clocks nor their watermarks, and samples after its first wait. No session uses them while shards are frozen.
//
// # Safety
//
// The argument relies on five properties of package engine:
//
//   - A participant other than the home group prepares a transaction above its clock.
//   - The home group does not prepare. It decides a commit and applies its own effects in the same entry.
//   - The commit timestamp is above the home group's clock, and at least that of each prepare.
//   - A group that applies a commit raises its clock to the commit timestamp.
//   - A group has applied every commit of a home at or below its watermark, which is the clock in the last chunk from it.
//
// A read returns exactly the commits at or below T, so it sees each transaction in all groups or in none:
//
//   - None above T. The commits in a sample are at or below the sampled clock, which is at or below T. A duplicated
//     request can open a second session with a later sample, so a session refuses a T below its first reply. The
//     collected changes are filtered by timestamp.
//   - All at or below T. Once a group's clock has reached T, such a transaction can neither prepare there nor be
//     decided there, also under a later leader, because the clock is replicated. In its home group it has therefore
//     been applied. In another group it has been applied, or it is prepared. Then the watermark of its home is below T,
//     and the session waits for it. Each applied change is either in the sample or collected.
//
// A read includes every commit that was decided before it began, and so each that was acknowledged or returned by another
// read. If the group is its home, the read index puts it into the sample. Any other group that it writes has answered its
// PREPARE, and a Server exists only once its replica has applied the entries of earlier terms. So the commit is in the sample,
// or the transaction was prepared when the session began. In that case the first wait ends with the clock of its home after
// a read index, or with the group's own clock after the commit. Both are at least its timestamp.
//
// Neither wait includes a prepared transaction whose home group has answered a barrier with a clock above the timestamp of
// the wait. That transaction was undecided after the wait began, and commits above that clock.
//
// A clock or a value leaves the Server only once a peer has confirmed the leader's state; see attestation.OutputGate.
package read
