// Package scheduler decides when waiting work begins. It has no clock and no I/O, and affects only the order and the
// time of commands.
//
// An item is active from its beginning until it ends or suspends, and the window limits the active items. Work that
// finishes an active item, such as a reply, a decision or a chunk, does not pass the scheduler. All other work waits
// in a Flow, which belongs to one Class and one program. Free slots go to the flows by deficit round robin.
//
// Invariants:
//
//  1. After Dispatch, the window is full, or every flow is empty or has declined a slot. For background work, a third
//     of the window counts as full.
//  2. Classes that keep waiting begin items in proportion to their weights, within one turn. So do the flows of a class,
//     with equal weights.
//  3. Some waiting item is offered a slot within stallTimeout, even if no active item ever ends.
package scheduler
