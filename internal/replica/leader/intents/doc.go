// Package intents obtains the intents with which a home commits counter effects in other groups without a prepare, and
// answers the requests of other homes. Package engine/intents has the replicated half of the protocol.
//
// The Requester of a home asks the owners when it queues a transaction's last step, so the answers arrive at about the time of
// the attestations. The decision then names them. After a refusal or a timeout it names none, and Apply prepares. Requests and
// answers travel outside the streams. Transactions share the intent on a counter, and that of a hot counter outlasts them.
// An intent ends when the home raises the floor of the stream above its ID.
//
// Invariants:
//
//  1. A decision names intents only if each address that Apply has listed for its transaction was granted in this term.
//     It has the lowest ID of each owner, and the highest clock of those answers.
//  2. An answer leaves only once its entry has committed and a peer has had the same state hash. Its clock is at least the
//     timestamp of each read that may have missed the intent.
//  3. A floor is queued behind the decisions that name the IDs below it.
//  4. The floor passes every requested ID, answered or not, unless a transaction or a hot counter needs it. An intent that is
//     unused for reuseTimeout ends after at most two more answers of its owner. The first entry of a term ends all earlier ones.
//  5. A hot counter keeps its intent while the owner is silent, so that its payments commit during an outage of that group.
//  6. No decision waits for longer than maxAnswerTimeout and a tick. Without transactions, nothing is sent or logged.
//
// Safety rests on 1 and 2. Apply checks the IDs against the floors again, so a violation of 3 only causes a prepare.
package intents
