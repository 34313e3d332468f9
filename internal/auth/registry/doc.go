// Package registry implements the cluster registry: a small set of named entries that every node stores
// outside the Raft logs, such as the revocations of tokens.
//
// Entries merge in any order: of two with one name, compareEntries selects the same on every node. A write
// is acknowledged once a majority of every group has stored it, so a majority of any one group knows all
// acknowledged writes. journal/cluster-registry.md has the argument and the alternatives.
//
// # Availability
//
// Revocations, like the addresses of replaced machines, are in the cluster registry: the file registry in each data
// directory, outside the Raft logs. It holds 16,384 entries and 4 MiB. An entry made from a token's file is deleted 30
// days after that token's expiry; the others stay.
//
//   - A revocation needs a majority of every group. If a node does not answer, the command takes about five seconds
//     longer. After an error it is in effect on the nodes that were reached and spreads from there; repeat it.
//   - Each node compares its registry with its group's every second. A node that has reached no majority, of its own or
//     another group, for five seconds answers unavailable. It still serves status, topology and metrics, by the
//     revocations that it knows.
//   - After a reboot a node counts towards such a majority only once it has synchronized, so a group that lost power needs
//     all five nodes, another group, or node vouch, as its log does; an added group needs another group. The same holds for a node with an old or empty disk.
//
// # Certificates
//
// A node refuses a certificate once a majority of its group's clocks has passed the expiry, so a wrong clock isolates no
// node. Until two peers have answered, it only tells the time to a caller that has expired by its own clock.
// Also, once a node has run
// its replica with a certificate, all nodes refuse the earlier ones of its slot within seconds, and end their connections.
// A node with such a certificate runs no replica. So renew the certificate of each machine that you replace or lose. A
// renewal is ordered after the node.pem in the credentials directory; if the node calls it retired, copy the node's
// working file there and renew again.
//
// Tokens and revocations expire by the median of the group's clocks.
package registry
