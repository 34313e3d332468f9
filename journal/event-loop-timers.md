# Timers of the event loop

## Problem

Batch intervals and pacing use delays from a fraction of a millisecond to a few milliseconds, and several lie
on the path of one commit. Go's `runtime/netpoll_epoll.go` passes whole milliseconds to `epoll_wait` and rounds
a shorter wait up to one, so I expected an idle process to be late.

## Options

Both keep the timers in a heap on the loop and set one alarm for the earliest deadline, only when the loop is
about to block and that deadline has changed. `BenchmarkIdleTimer`, GOMAXPROCS=4, three alternating runs on a
shared 32-core virtual machine:

| Alarm | Delay | Lateness p50 | Lateness p99 | CPU per wake-up |
|---|---|---|---|---|
| `time.AfterFunc` | 100 µs | 1,032-1,040 µs | 1,164-1,232 µs | 99-109 µs |
| `time.AfterFunc` | 1.5 ms | 770-797 µs | 1,004-1,085 µs | 176-205 µs |
| **timerfd in Go's poller** | 100 µs | 68-89 µs | 169-299 µs | 146-178 µs |
| **timerfd in Go's poller** | 1.5 ms | 109-140 µs | 214-348 µs | 218-257 µs |

## Decision

The timerfd on Linux; other systems get `time.AfterFunc`. It removes 0.7-1 ms from each timer for 15-80 µs more
CPU. I had guessed that it would also be cheaper, because it needs no second short wait. It was not.

The larger finding is that waking an idle process costs 100-250 µs of CPU on this machine with either alarm,
while `Post` to a running loop costs 18-21 ns (`BenchmarkPost`). The number of wake-ups matters far more than the
number of callbacks, so `Post` signals only for the first callback of a batch.

Not measured: when every Go processor is busy and the loop is blocked, the runtime polls the timerfd as rarely as
it polls sockets, which can be every 10 ms. A loop that is running checks its heap after each batch.
