# A tunnel that was addressed as `localhost` was not recognized

**Found by** an independent check of the clients, by a model.

**How it showed.** The topology had `127.0.0.1:PORT`, and a tunnel forwarded that port to a follower. With `--address localhost:PORT`, `tx start` failed with `unavailable`.

**Cause.** The client compared addresses as strings. The topology's name for the tunnel answered, so the topology counted as reachable.
`refreshTopology` had the same mistake, and would have removed the gateway later.

**Fix.** Both treat `localhost`, `127.0.0.1` and `[::1]` as one host. The client resolves no names, so give a tunnel one of those, and no other alias of the topology's address.

**Tests.** `TestClientDetectsTunnelThatIsAddressedAsLocalhost` and `TestRefreshKeepsGatewayWhoseAliasAnswers`, which both failed before the fix.
