// Package read implements snapshot reads of counters and maps across groups, without stored versions and without
// locks. A Coordinator on any node talks to the Server on the leader of each group that owns an address. Both are
// confined to the state loop of their replica.
//
// # Protocol
//
//  1. Open. The Coordinator sends each Server its addresses. The Server confirms its leadership with a read index,
//     and waits for the transactions that are by then prepared on those addresses. Once the values are cached, it
//     samples them and its clock, starts to collect the changes of the addresses, and replies with the clock.
//  2. Complete. The timestamp T of the read is the highest of those clocks. Each Server raises its group's clock to T
//     through the log, and waits for the transactions that are prepared on the addresses at or below T. It replies
//     with the sample plus the collected changes at or below T.
//
// If one group owns all addresses, T is its clock, and its Server completes the read without a second request.
//
// A timeout or a change of leader restarts the read under a new ID. An export is a session over all addresses with one
// prefix, whose caller acts as the coordinator and reads the values in pages; see valueExport.
//
// # Safety
//
// The argument relies on four properties of package engine:
//
//   - A participant other than the home group prepares a transaction above its clock.
//   - The home group does not prepare. It decides a commit and applies its own effects in the same entry.
//   - The commit timestamp is above the home group's clock, and at least that of each prepare.
//   - A group that applies a commit raises its clock to the commit timestamp.
//
// A read returns exactly the commits at or below T, so it sees each transaction in all groups or in none:
//
//   - None above T. The commits in a sample are at or below the sampled clock, which is at or below T. A duplicated
//     request can open a second session with a later sample, so a session refuses a T below its clock. The collected
//     changes are filtered by timestamp.
//   - All at or below T. Once a group's clock has reached T, such a transaction can neither prepare there nor be
//     decided there, also under a later leader, because the clock is replicated. In its home group it has therefore
//     been applied. In another group it has been applied, or it is prepared, and then the session waits for it. Each
//     applied change is either in the sample or collected.
//
// A read includes every commit that was acknowledged, or returned by another read, before it began. That transaction
// was applied in its home group and had prepared in every other group that it writes, and the read index makes each
// Server apply that entry. The first wait ends only when the commit is applied, so the sample contains it. Without
// that wait T could be below its timestamp, which may come from a group that takes no part in the read.
//
// Neither wait includes a prepared transaction whose home group has answered a barrier with a clock above the timestamp of
// the wait. That transaction was undecided after the wait began, and commits above that clock.
//
// A clock or a value leaves the Server only once a peer has confirmed the leader's state; see
// attestation.OutputGate.
package read
