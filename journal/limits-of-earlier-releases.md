# What a node cannot fix for earlier executables and lost map values

These were examined by reading. Nothing was built. A rebuild and a migration remove the first three.
Later attempts [fixed the third, and the first from worker protocol 2](earlier-sdk-aborts-after-payment.md), and [the fourth](replaced-keys-were-not-quarantined.md).

| Limit | Could a node fix it? |
|---|---|
| An earlier executable takes a 202 or `null` as the price 0. | No. Take two executables with the reply types `struct{}` and `struct{ Price int }`, or with `*int` and `int`. Their manifests and requests are equal, and both accept the reply. The node must pass it to the first and withhold it from the second. Withholding it from both would hold each notification that a service answers with 202. Only the executable knows its type, and it cannot be changed. |
| Its `Set` gives an object the undeclared fields of the stored one. | No. The worker merges them before it encodes the effect, so the node gets the bytes of a program that has set those fields on purpose. |
| It aborts after a request with effects. | Yes, and that was rejected. `Apply` could hold such a transaction as it does for the present SDK. But the program was written for a release in which `Cancel`, a deadline and `ErrOutcomeUnknown` end it, and cannot call `AllowAbort`. Each program that already compensates would then wait for an operator, and refuse its cancellations. |
| A `replaced` key is not quarantined. | It cannot tell a right value from a wrong one. The later write has the same bytes whether it has ignored the old value or derived from a wrong read, and the log lacks the values that were read. Quarantining every such key would be safe, but blocks each hot key that was ever damaged until an operator compares it. That was not built; the repair's report names the keys. |
| Finished transactions are not checked. | A check cannot change them: their outcomes are reported, and must stay. |
| A counter is lost. | No, once its history has expired. Its amount is then only one term of a hash; [the search for it failed](silent-cases-of-the-map-repair.md). |
