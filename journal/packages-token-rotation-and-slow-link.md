# The client packages failed at a token's expiry and on a slow link

- **Found by** an independent test, by a model.
- **How it showed.** Waits and streams ended with `unauthenticated` although the token function had a valid token. The Python stream delivered nothing at 1 Mbit/s.
- **Cause.** A node ends a long poll when its token expires, and the packages took that as final. Python allowed 15 s for a whole batch, and both allowed that for a whole response.
- **Fix.** After `unauthenticated`, a wait makes a look-up and a stream reconnects. Both answer at once, so a second refusal is final, and no rule depends on the time that an attempt took.
  The 15 s now apply to silence.
- **Tests.** `TestInstalledPackages` runs both cases in Python, and the first in TypeScript, whose timeout a test cannot shorten.
- **Cost.** One more request with a wrong token.
