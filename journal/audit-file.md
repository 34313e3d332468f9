# The audit file

## Problem

An auditor wants to read a transaction, but the attested hash covers exact bytes, and the record holds only a digest
of each request, while a signature covers the request itself.

## Decisions

These were settled by reasoning; no alternative was measured.

- **Binary fields with a checked summary.** A client may send CBOR that is not canonical, so JSON cannot be turned back
  into the hashed bytes. A summary that nothing checks would be the easiest part to forge, so `verify` recomputes it.
- **Requests come from the replay.** Storing them would enlarge every record. `verify` executes each prefix of the
  record, as the cluster did, which also binds the signature to what the program really asks.
- **A missing key is a failure.** If unsigned replies passed by default, removing a signature would defeat the check.
- **The hash has no key.** Replicas do not sign attestations, so a consistent forgery of unsigned fields is detected only
  with `--hash`. docs/audit.md says so.
