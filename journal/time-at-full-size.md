# Where the time goes at full size

## Questions that one machine cannot answer

1. On 48 groups of 5 at 30,000/s, which phases make up a contract's 110 ms, and what does each wait for? The earlier probe had means of four metrics, and no samples of the feed or the player.
2. Which machines are last, and why?
3. Do this round's changes shorten those phases on a real network? Twelve groups at the same rate per group answer that, and 48 confirm it.
4. At which rate does the cluster fail, and at which component?
