# Four known issues of waits and replies that stay

A model examined each by reading. No fix was built.

| Issue | What could be done | Why it stays |
|---|---|---|
| A rejection shortens a delayed wait | The owner keeps its timeout with the granted message. | The other owners of a `Select` have released their waits by then, and each granted message would grow. |
| | The grant carries the remaining time. | A delayed grant then lengthens the wait, and each further rejection adds a round trip. |
| | An owner reports a late request. | Clocks hide a delay below 1.2 to 2.4 s, which is that of a failover. An exact report costs one more message for each wait. |
| A moved timeout fires early | The target shifts each timer by the difference between its time and the decision's. | It cannot tell that difference from the decision's delay, so every move would extend each deadline and TTL. The error is that of a change of leader, within the guarantee. |
| A delayed wait misses an expired message | A longer retention, or a smaller margin | Either only moves a bound of [the proof](limits-without-a-fix.md). |
| The first SDK takes a job as the price 0 | Replays with altered replies show which members the program decodes. | For `{"job":1}` it decodes none, exactly as for a notification. Its record and its next step can be equal for `int` and `*int` too. |
| | Every 202 is unusable for that SDK. | Each notification that works today would wait for an operator, or be repeated without end. |
