# An expired node certificate kept its access

**Found by** a model that read the manual's limits. The key of a certificate that no later one had retired gave an administrator's access forever.

**Cause.** Nodes [ignored all dates](credential-generations.md), because one with a wrong clock learns the time only after a handshake.

**Fix.** The registry already knows a time that a majority of the group's clocks has reached. A certificate that has expired by that time is refused in handshakes, in each request and on open connections.

**A starting node** knows no such time, and at first accepted every date: after a restart of one node with its peers down, an expired key could still call it, and write to its registry.
Refusing by its own clock would keep three restarted nodes apart if two have fast clocks. So it refuses by its own clock, except that an exchange of the registry gets the time and nothing else.

**What remains.** Its own calls still accept an expired certificate at the configured address of a peer, because they are how it learns the time.
A second connection that only asks for the time was designed, and not built, because it would not close this. Let the node and one peer have a clock after the expiry, and let the certificate's owner report an earlier time.
Either those two clocks are wrong, which a group must tolerate, or the owner lies. Only a further peer separates the two. `TestKnownIssueStartingNodeCallsAPeerWithAnExpiredCertificate` shows the handshake.

**Cost.** A cluster whose certificates all expire stops, after an alarm of 30 days; its clients were refused already. In one run it served again 1.8 s after `credentials renew`, without a restart.
If three clocks of a group jump beyond the expiry, its nodes need a restart after their correction.

**Tests.** `TestExpiredCertificateGivesNoAccess` and `TestStartingNodeGivesAnExpiredCertificateNoAccess`, on real processes.
