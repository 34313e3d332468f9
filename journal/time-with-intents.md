# Where the time goes with intents

## Questions that one machine cannot answer

1. Do intents and reads in one pass shorten a contract and a read on a real network as they do in the simulator? Twelve groups answer that first, also in three regions.
2. Do 48 groups meet a p99 of 100 ms at 30,000/s, and which phases remain?
3. At which rate do 48 groups fail once the players share the load, and at which component?
