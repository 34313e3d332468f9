// Package scheduler decides when waiting work begins. It has no clock and no I/O, and affects only the order and the
// time of commands.
//
// An item is active from its beginning until it ends or suspends, and the window limits the active items. Work that
// finishes an active item, such as a reply or a decision, does not pass the scheduler. All other work waits
// in a Flow, which belongs to one Class and one program. Free slots go to the flows by deficit round robin.
//
// Invariants:
//
//  1. After Dispatch, the window is full, or every flow is empty or has declined a slot. Background work also stops
//     at its load limit; see background.go.
//  2. Classes that keep waiting begin items in proportion to their weights, within one turn. So do the flows of a class,
//     with equal weights. A flow that needs less than its share therefore has no lasting queue.
//  3. Some waiting item is offered a slot within stallTimeout, even if no active item ever ends.
//
// # Parameters
//
// A write or a transaction is active while it waits for its own group's workers, log or attestations. The leader limits
// these to a window: 4,096, or more if its rate and round trip need that. Replies and decisions never wait for it,
// nor do steps while they fill less than half, or chunks an eighth. Free slots go by deficit round robin to the classes, and within each to the
// programs. The backlog and due timers begin only while the latency of an item, including the queues of endpoints and
// streams, is below 1.5 times its usual value or three log rounds plus 10 ms. That limit rises for a backlog that lasts.
//
//   - chunk: Messages of other groups; weight 16 for each group. A backlog of them leaves 40% of the window to clients.
//   - step: Further steps, and checks of child starts; weight 8.
//   - message: Messages and publications of clients; weight 2.
//   - control: Cancellations and due timers; weight 2.
//   - start: Starts of clients; weight 2.
//   - backlog: Wake-ups, child starts, queued fetches, inherited work, unblocked steps, those after a backlog of chunks,
//     and the operations and effects of large steps; weight 1.
//
// Admission refuses a write by the expected wait in its queue, before hashing it. A start also expects the wait of its
// program's steps. A program whose tasks take over 0.1 ms of CPU gets its own batches, and from 2 ms its own workers and
// entries. The number of those workers then follows GetLoad.
package scheduler
