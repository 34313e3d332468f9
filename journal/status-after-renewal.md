# A renewal made a healthy cluster look unavailable

**Found by** an independent check of recent fixes, by a model: `cluster status` failed after 5 of 5 renewals.

**Cause:** peers refuse one request on each connection that has a [retired certificate](retired-credentials.md). Forwarded requests
are retried, but those for node reports were not.

**Fix:** a node closes its idle connections when it loads a new certificate. A connection that is busy at that moment stays open, so a
request for a report is also repeated after this refusal. **Cost:** one handshake per connection and renewal.

**Test:** `TestRenewalRetiresThePreviousCertificate`. It had waited for a healthy status, which hid the failures before it.
