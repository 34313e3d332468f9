# One transaction moved leadership every 2 s

**Found by** the project's own records, and reproduced by two independent checks (connectors, stress), each by a model.

**How it showed.** A step that killed its worker caused 14 terms in 30 s. An allocation of about 1.5 GiB did the same on a
machine with 100 GB free.

**Cause.** Five killed workers counted as a fault of the leader's machine, and every successor concluded the same. The
allocation just fitted the worker's own address space, but its metadata did not. The runtime then prints no size, so the exit
looked like a shortage of the machine.

**Fix.** The leader sends such a task to its followers, and hands over only if one of them can execute it. Otherwise the
transaction waits, a follower tries it every 3 s, and the alarm `stalled` names it. It does not abort: a worker that kills
itself cannot be told from one that the kernel kills on five machines that are short of memory.

Every second attempt has 256 MiB less address space, so the runtime refuses that allocation with its size, which gives
`memory_limit`. That needs a rebuilt executable. Raising the memory limit for the attempt would work with old ones, but would
let a step succeed that no follower can replay.

**Cost.** A handover for a real shortage comes one execution and one round trip later.

**Tests.** `TestMachineFaultMovesLeadershipOnlyIfAnotherMachineSucceeds`, `TestMachineFaultEndsOnlyItsTask`,
`TestAllocationThatJustFitsTheAddressSpaceIsNoMachineFault`.
