// Package read implements snapshot reads of counters and maps across groups, without stored versions and without locks.
// A Coordinator on any node talks to the Server on the leader of each owner, and that Server to those of the homes that may
// commit on the addresses. Both are confined to the state loop of their replica.
//
// # Protocol
//
//  1. The Coordinator sends each owner its addresses and the present time.
//  2. The owner samples the values, and collects their changes from then on. The timestamp T of its session is that time, or its
//     clock if that is higher. It sends T to each home with an intent or a prepare on the addresses.
//  3. In parallel, the owner and each of those homes raise their logged clocks to T. The entry that does so also proves the
//     leadership. A group whose clock has already reached T uses a read index instead.
//  4. The owner then takes a view: the sample plus the collected changes at or below T, and the position of each stream. It also
//     asks the homes of the transactions that have prepared meanwhile.
//  5. Each home answers with the chunks that the owner had not received. The owner adds their changes of counters at or below T to
//     the view, without waiting for its own log, and replies with T and the values. If a chunk changes a map entry, or the answer
//     omits it, the owner waits until it has applied that chunk, and takes another view.
//
// Concurrent sessions share their queries, which name no addresses. If one group owns all addresses, it chooses T, and needs no entry
// unless it has to ask a home.
//
// A clock that is ahead, or a slow message, can put a commit that precedes the read above T. The session then repeats steps 3 to 5
// at the timestamp of that commit, from the same sample. If the owners reply with different timestamps, the Coordinator makes
// the others repeat them at the highest one. A wrong clock thus costs only time. To avoid that cost, the present time is that of the fastest leader,
// which a Server learns from the streams and a Coordinator from replies; see FastestClock. An owner accepts no time from a Coordinator
// that is more than maxCoordinatorLead ahead of its own estimate. Event lists the causes of further passes.
//
// A timeout, or a change of an owner's leader, restarts the read under a new ID. A query is repeated until its home answers, or the
// owner has applied all commits of that home on the addresses. An export is a session over all addresses with one prefix, whose caller
// acts as the coordinator and reads the values in pages; see valueExport. It adds no changes, but always waits for its log.
//
// # Safety
//
// The argument relies on these properties of package engine:
//
//   - A home commits above its clock, and raises the clock to that timestamp. In the same entry it applies its own effects, and
//     adds the commit to a chunk for each other owner.
//   - It does so only while that owner has a prepare or an intent on each address. That lasts until the owner has applied the commit.
//   - A prepare is above the owner's clock, and the commit at or above the prepare. A commit is also above the clock that the
//     answer to its intent has stated, which covers each earlier ServerConfig.RaiseClock.
//   - A group that receives a chunk raises its clock to at least the timestamps of the commits in it.
//
// A reply has exactly the commits at or below its T, and all replies of a read have the same T. So it sees each transaction in all
// groups or in none.
//
//   - None above T. The commits in a sample are at or below the sampled clock, which is at or below T. Collected and added changes are
//     filtered by timestamp.
//   - All at or below T. A group whose clock has reached T decides no further such commit, also under a later leader, because the clock
//     is logged. So the view has those of the owner. Any other home has a prepare from before the view, or an intent from before the
//     owner asked for T, unless its commits are in the view. It is therefore asked, and the chunks that its answer names have all of them.
//   - Each once. The view has the chunks up to its position, and only later ones are added. It is not used while it has a part
//     of a chunk, or lacks a commit that the owner has deferred; see homeWait.isCovered.
//
// A read includes every commit whose entry had committed before the read began, and so each that was acknowledged or returned by
// another read. Its home and its owner have both proven that they led after the request or the query arrived, so their commit indexes
// at that arrival covered the decision. The owner had applied the prepare or the intent before it answered it, so the sample lists that home
// or has the commit. An answer counts only for the sessions that asked before its query left. The session raises T to:
//
//   - the owner's clock after those entries, which covers its own commits and the chunks that it had received;
//   - each commit in the later chunks that a home had produced by those entries, or that home's clock if it omits one of them;
//   - the owner's present clock, if it stops waiting for a silent home whose commits it has applied.
//
// The target of a move begins with at least the clock of the source. A session fails when one of its addresses moves. A move can also give
// a prepared transaction another home. If the source has decided that before its answer, the owner has to apply that chunk, and
// then fails the sessions that await homes.
//
// A view or an answer is used only once a peer has confirmed the state from which it was taken; see attestation.OutputGate.
package read
