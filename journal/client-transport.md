# HTTP/1.1 or HTTP/2 for the client

## Problem

Nodes accept both. Batches are few and large, while waits are many and idle, so the best protocol could differ.

## Measurements

The method is that of [client-batching.md](client-batching.md), on the same shared machine. The only change between the
two builds was the transport in `httpClient.Do`. CPU is in µs per contract.

| Groups, contracts/s | Server, HTTP/1.1 | Server, HTTP/2 | Client, HTTP/1.1 | Client, HTTP/2 |
|---|---|---|---|---|
| 1, 100 | 1,227-1,568 | 1,937-2,193 | 1,606-1,759 | 1,556-1,749 |
| 1, 30,000 | 12.6-14.7 | 16.9-19.9 | 17.0-21.1 | 19.8-22.2 |
| 4, 100,000 | 8.1-8.6 | 10.5-11.4 | 11.1-11.6 | 13.1-13.4 |
| 48, 30,000 | 61-67 | 86-96 | 67-75 | 78-89 |
| 4, unlimited | 3.2-3.7 | 3.8-3.9 | 5.9-6.3 | 5.6-6.1 |

The median latency at 100,000 contracts/s was 6.5 ms with HTTP/1.1 and 7.3-7.4 ms with HTTP/2.

## Decision

HTTP/1.1 for everything but `Wait`: at fixed rates HTTP/2 costs the server 30-45% more. Separate connections also keep a
status probe from queueing behind a large batch or an upload.

`Wait` uses HTTP/2, by reasoning and not by measurement. With HTTP/1.1 each waiting caller would hold a connection, and a
node that forwards tens of thousands of waits would run out of ephemeral ports.

## With TLS, queries use HTTP/2

An HTTP/1.1 request needs a new connection if all others are busy, and closes it if it is cancelled. With TLS, higher latency therefore causes
handshakes, which raise the latency further. The short promise check showed that on two cores, after 12 busy loops had competed with it for 8 s.
Handshakes took 41% of the checker's CPU time in a profile of 20 s that included the stall, and in a second run 1,188 of about 2,000 new connections were for
`Lookup` and `Read`. With TLS those two now use HTTP/2. Handshakes then took 21% of the checker's time, and 7% of both cores, about a minute after such a stall (one run).

That alone did not end the overload, because the cores were saturated by other work too. Forwarded writes and status requests still open a connection each.

net/http also dials for every request that finds no HTTP/2 connection: 90 concurrent look-ups completed 90 handshakes. One shared dial per address reduced that to one to three.
It was not adopted, because a request can then join a stalled dial for up to 3 s, and it did not end the overload either.
