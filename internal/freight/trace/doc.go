// Package trace defines the JSON Lines format of a freight workload, and the compact index of a trace
// that the player and the checker share.
//
// # Trace format
//
// One JSON object per line, in UTF-8. Optional fields are in parentheses. account lines come first. Every other line has
// at_ms, and they are sorted by it.
//
//   - account: account, balance.
//
//   - contract: id, shipper, carrier, lane, base, fuel_litres, escrow, deadline_ms, (voyage), (document): free text of up
//     to 32 KiB.
//
//   - proof: id, contract, carrier, (document).
//
//   - arrival: id, voyage, carrier.
//
//   - cancel: contract. It has no effect before the contract's line.
//
//   - read: accounts: 1 to 10,000 names.
//
//   - feed: (latency_ms), (error_percent). An omitted field keeps its value; they start at 5 and 0.
//
//   - resize: groups.
//
//   - fault: action, and its fields below.
//
//   - kill: group, (leader), (followers), (erase); SIGKILL for the leader if leader is true, and for that many running
//     followers, longest uptime first. erase then empties their data directories.
//
//   - pause: group, (leader), (followers); SIGSTOP, for the same choice of nodes.
//
//   - partition: group, sizes; Splits the five nodes into sides of these sizes, the leader on the first. Clients reach
//     every side.
//
//   - recover: | Restarts, resumes and reconnects every node.
//
// Groups count from 0. Faults run beside the load, and each must take effect within 1 s. IDs and names are case-sensitive
// and have 1 to 256 bytes. Amounts are non-negative integers. An account without a line has balance 0. A byte order mark,
// CRLF and blank lines are ignored. An unknown field, a repeated account line, an empty trace and any other malformed
// input are refused, with the line's number, before anything starts.
package trace
