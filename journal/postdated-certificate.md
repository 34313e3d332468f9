# Certificates from a fast clock could not be replaced

**Found by** an independent check of recent fixes, by a model. After a renewal with a clock 48 h ahead, clients were locked out, and neither another
renewal nor new credentials helped.

**Cause:** a node took each new certificate as proof that its own clock was behind. It then [retired](retired-credentials.md) everything before that future
time, under a name without the authority.

**Fix:** only the certificate in use corrects the clock. One from the future retires what precedes its adoption, until its issue time has come. The entry's
name includes the authority's key.

**Cost:** a postdated certificate is itself retired only by one with a later issue time.

**Tests:** `TestCertificateFromAFastClockIsRepairedByARenewal`, `TestRetirementDoesNotOutlastItsAuthority`.
