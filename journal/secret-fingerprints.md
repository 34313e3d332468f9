# Fingerprints of secrets in the replicated configuration

## Problem

Running nodes voted on a hash of each endpoint's secrets. With one credential per node, a wrong one was never outvoted and failed
transactions. With two nodes against two, nobody sent. A short secret, or one under an unusual header name, was recorded if a reply quoted it.

## Decision

The declaration of an endpoint lists the accepted fingerprints, and a node with another one neither leads nor sends. The initial design proposed a
command that logs them. The configuration already reaches the log once a majority of files agree, so a file that lists none votes for its own
fingerprint, and a rotation stays "copy and reload". Only one credential per node needs `secret_fingerprints`. The log remembers the
decision, so stopped nodes change nothing.

Fingerprints now reach backups, so they use PBKDF2 instead of one SHA-256. A converted configuration has none and accepts any secret until
a majority agrees; otherwise the upgrade of a cluster with one credential per node would stop its fetches.

The initial design also refuses `headers` in new configurations. A node cannot tell a new file from an old one. Treating all of `headers` as secrets
would discard each reply that echoes a merchant ID, after the payment. So `headers` keeps the names that were credentials before, and
refuses any other until the operator has said whether it is public.
