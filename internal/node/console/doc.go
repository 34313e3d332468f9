// Package console serves the web console. The files in assets are its source, which the browser runs unbundled.
//
// make lint checks their JSDoc types against api.d.ts. The tests in tests/endtoend use the browser that
// REPRISE_TEST_BROWSER names, or Chromium on PATH, and are skipped without one. Their flag -console-screenshots names a
// directory for screenshots.
//
// # Behavior
//
//   - The status is refreshed every second; deployments and an open transaction every two. A hidden tab does not refresh.
//     A search runs once.
//   - If the node stops answering, the page keeps its last content in gray, retries, and links to other nodes.
//   - Control characters, zero-width spaces and bidirectional controls in users' text appear highlighted, as \u202e.
//
// The key / focuses the field for a transaction ID. The theme follows the system, and a switch lasts until the next
// reload.
//
//   - Transactions per second: Commits, starts, aborts, and writes that a leader refused as overloaded.
//   - Outcome latency: From the proposal of the entry that starts or last resumes a transaction, to its outcome.
//   - Log commit latency: From the proposal of a log entry until the leader has applied it.
//
// Quantiles cover one refresh interval. They are interpolated in histogram buckets, and a value above 10 s counts as 10 s.
// A restart of the serving node, or more than 10 s without a response, leaves a gap. So does, for one group, an interval
// in which its leader did not answer.
//
// The console's files need no token and hold no data. Their Content-Security-Policy allows no other origin, inline script,
// markup from strings or framing. docs/security.md describes how a node keeps other web pages out.
package console
