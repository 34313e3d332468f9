# Two reports of growing memory

## More bytes per suspended contract than the fourth release

The benchmark reported 201-356 bytes against 113-158, and a peak of 19-21 GB against 12.

| One group, one run each | Fourth release | This one |
|---|---|---|
| Anonymous memory of five nodes after a load of 1.5 million | 3.4 GiB | 3.4 GiB |
| Their mapped files, in the trial | 0.2 GiB after the load | 2.7 GiB |
| Growth of a node's heap after a collection, for 1 million | 141-181 MiB | 120-156 MiB |

So the heap has not grown, and the peak's surplus is the mapped segments. The figure per contract was the growth of the resident size, which includes 96-384 MiB of garbage per node.
It ranged from 8 to 354 bytes. The benchmark now forces a collection before and after the load. Caches that fill still count, so a load of 400,000 gives 241-287 bytes. No test asserts the figure.

## Memory that still rose after two hours

The first release's soak run grew by about 11 bytes per contract, and had no heap profile. One group now ran 17 trials of a minute at 5,000/s, with 50,000 suspended and no faults, on a busy machine.
Between the second and the last, 4.5 million contracts raised the profile of a follower from 122 to 221 MiB:

| Part | Growth, MiB | Bound |
|---|---|---|
| Index and timers of buffered messages | about 37 | The workload leaves unmatched messages, 33 MB by then. Their TTL of seven days and the buffer's limit bound them. |
| The history's index | 17 | 256 MiB |
| Decompressed log entries | 22 | It stayed at 38-39 MiB in the last six trials. What holds them was not traced. |

Memory therefore does rise for hours, by the first two rows, which [operations.md](../docs/operations.md) states. The other 23 MiB are spread over allocators and tables. A slower leak, or one that needs faults, is not excluded: the two hours were not repeated.
