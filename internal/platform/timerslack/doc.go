// Package timerslack makes the monitor thread of the Go runtime (sysmon) poll less often.
//
// That thread polls every 20 µs after the process has left its idle state, which a node does thousands of times per
// second. The runtime has no setting for the interval, but Linux extends each sleep of a thread by up to its timer
// slack. The other threads must keep the default, because they wait for the process's timers (journal/wake-ups.md).
package timerslack
