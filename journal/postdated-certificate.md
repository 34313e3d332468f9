# Certificates from a fast clock could not be replaced

**Found by** an independent check of recent fixes, by a model. After a renewal with a clock 48 h ahead, clients were locked out, and neither another
renewal nor new credentials helped.

**Cause:** a node took each new certificate as proof that its own clock was behind. It then [retired](retired-credentials.md) everything before that future
time, under a name without the authority.

**Fix:** only the certificate in use corrects the clock. One from the future retires what precedes its adoption, until its issue time has come. The entry's
name includes the authority's key.

**Cost:** a postdated certificate is itself retired only by one with a later issue time.

**Open:** a second check, by a model, noted that a restart adopts the certificate that the running node ignored (`TestKnownIssueRestartAdoptsAPostdatedCertificate`).
The renewal has overwritten the old key, and a starting node cannot tell a postdated certificate from its own slow clock. Refusing to start would serve no client either.
A correct renewal repairs it. That failed if the clock had been ahead by more than a certificate's lifetime, because the renewal then counted as expired; the group's
time now decides (`TestRenewalReplacesThePostdatedCertificateOfARestart`).

**A longer backdating was undone (d89f7384).** Validity began 94 days before the issue, so that clients accepted a certificate from a fast clock. An independent check of that change, by a model,
found that a replaced certificate from a clock 30 days fast then authenticated as a node, and that no renewal retired it (`TestReplacedCertificateFromAFastClockIsRefused`). Such a certificate
still becomes valid 24 hours before its issue time (`TestKnownIssueRenewalDoesNotRetireAPostdatedCertificate`). The authority is also backdated by only 24 hours
(`TestKnownIssueAuthorityFromAFastClockIsNotYetValid`).

Two complete fixes were rejected without a trial:

- A validity that begins with the authority's would exceed, at an ordinary renewal, the 825 days that Apple's systems accept.
- A node could keep its previous key in its data directory. Every copy of that directory would then hold a node's credential, and a node with a slow clock would choose a certificate that may have expired.

**Tests:** `TestCertificateFromAFastClockIsRepairedByARenewal`, `TestRetirementDoesNotOutlastItsAuthority`.
