# Generations order tokens and certificates

## Problem

The clock of the issuing machine ordered a token against a revocation, and a certificate against its successor. Five known issues
followed, although each had a correction: a wait of 2 s for a token's issue time, a backdating of 24 h, an adoption time, and a
verification time. A token from a fast clock outlived its subject's revocation, and a replaced certificate stayed usable.

## Decision

No clock orders credentials.

**A token carries the revision of its subject's latest revocation, and is valid only while that is the latest.** The first idea was
a counter, with every higher value valid. `token create --generation 7` would then survive six revocations. The registry's revisions
increase and cannot be predicted, so equality has no such case. The cost is that `token create` must learn the generation. It signs
a token for that query itself, so revoking `admin` locks nobody out. Without an answer, the failure is a refused token.
Stored revocations keep their meaning, because the tokens that were issued after them have no generation.

**A certificate's generation exceeds that of the file that it replaces.** The time is only a lower bound, which orders the renewals
from different copies of the directory, and keeps new generations above the registry's stored ones.

**Nodes ignore dates.** Skipping the check only at a node's start would not help: a node with a wrong clock learns the time from
its peers, and needs a handshake for that. `tls.Config.Time` cannot express this, because no one time is within every certificate's
validity, so `VerifyConnection` verifies the chain. Retirement now is the only end of a node's key. Clients still check expiry.
