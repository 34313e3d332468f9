# An expired node certificate kept its access

**Found by** a model that read the manual's limits. The key of a certificate that no later one had retired gave an administrator's access forever.

**Cause.** Nodes [ignored all dates](credential-generations.md), because one with a wrong clock learns the time only after a handshake.

**Fix.** The registry already knows a time that a majority of the group's clocks has reached. A certificate that has expired by that time is refused in handshakes, in each request and on open connections.
Until a node knows that time, it ignores the dates as before, so a wrong clock isolates no node.

**What remains.** A starting node accepts an expired certificate until two peers have answered. Using its own clock meanwhile would keep three restarted nodes apart if two have fast clocks.

**Cost.** A cluster whose certificates all expire stops, after an alarm of 30 days; its clients were refused already. In one run it served again 1.8 s after `credentials renew`, without a restart.
If three clocks of a group jump beyond the expiry, its nodes need a restart after their correction.

**Test.** `TestExpiredCertificateGivesNoAccess`, on real processes.
