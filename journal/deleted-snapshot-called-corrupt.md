# A healthy node logged corruption under overlapping faults

**Found by** an independent test, by a model, in 2 of 12 runs. The line itself was not kept.

**Probable cause.** A follower downloaded a snapshot that its peer had deleted, as a peer does when it restarts, and classified the missing file as corrupt.

**Fix.** That download fails with `ErrMissingAtPeer`, and is repeated. The peer verifies its own files, and reports any damage.

**Test.** The case `deleted` of the download's test in `internal/consensus/snapshot`. Four runs of the original test, with 260 faults, logged no such line afterwards.
At the earlier rate, four clean runs have a probability of one half, so they are weak evidence.
