# A lease outlasted the suspension of its machine

Found by a model's review of the documentation. The lease used only the monotonic clock, which stands still while a machine is
suspended. A leader that resumed could write a request whose transaction a later leader had aborted. No real machine was suspended;
`TestLeaseExpiresWhileTheMachineIsSuspended` stops the monotonic clock instead.

A renewal now also records the wall time of its request, and the lease needs both clocks. A forward jump ends it only until the next
renewal, and a backward jump leaves the monotonic limit. `CLOCK_BOOTTIME` would need a third clock in `platform.Loop` and exists only
on Linux. The cost is a second clock reading per check.

A pause between the check and the write, or one that stops all of a virtual machine's clocks, cannot be detected by the sender.
