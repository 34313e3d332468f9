# A stream outlived the retirement of its certificate

**Found by** an independent check of recent fixes, by a model. A stream that was opened with a node's certificate delivered outcomes 30 s after its renewal.

**Cause:** a certificate was checked once per request, and once per peer connection.

**Fix:** waits and streams end with `unavailable` at the registry's change, and each peer connection is checked once per second. Other requests finish, so
that a renewal fails no forwarded deployment or backup.

**Cost:** a renewal replaces the node's peer connections once.

**Tests:** `TestRenewalEndsAStreamOfThePreviousCertificate`, `TestConnectionEndsWhenItsCertificateIsRetired`.
