// Package upgrade moves a cluster or a backup of an earlier format version to the present one.
//
// The bridge is the last release of format version 4 with an exporter. Nodes run it until an upgrade is committed.
//
// An attempt drains all groups, seals them, waits until their replicas have converted the sealed states, and commits.
// The log of group 0 alone decides between the commit and the end of an attempt, and all nodes follow it. Group 0 is
// therefore the first to drain and the last to be sealed: if the caller dies before that, its drain times out, and every
// group serves again. Each step names its attempt, so a delayed or repeated one is void.
package upgrade
