# A cluster never stored a message's recipient

**Found by** three independent tests, by models. An acknowledged message with a `recipient` expired at its TTL, or another transaction received it.

**Cause:** admission did not set `HasRecipient`. `reprisetest` built its own command and did, so the only test passed.

**Fix:** package `commands` converts a write for both. `reprisetest` now also applies the API's validation to messages, and sets the digest of a start.
Messages that the fourth release has accepted carry no trace of their recipient, and stay ordinary messages on the key.

**Tests:** `TestEachFieldOfAMessageActsAlikeOnAClusterAndInTheTestKit` runs one program on both. `TestEveryFieldOfAWriteReachesItsMessage` fails for a new field that has no effect.
