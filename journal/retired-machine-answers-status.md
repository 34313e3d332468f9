# A retired machine reported a healthy cluster as unavailable

Found by an independent check of the operator's tools, by a model.

**Symptom.** A replaced machine returned after the renewal of its slot's certificate. It was still the first address, and `cluster status` exited with 1 and "nodes ready 0/5".

**Cause.** The peers refuse its TLS handshake, so it never gets the registry entry that would make it refuse requests. The client took the first answer.

**Fix.** After an answer from a node that reaches no majority of any group, the client asks the other addresses for up to 2 s. That also covers a partitioned node, and is the cost when the cluster is really down. An independent check, by a model, found that two silent addresses used up that time, so the client now moves on every 100 ms.

**Open.** The old machine still opens its replica, and does not log the reason. It cannot infer that from the TLS alert, which a wrong clock causes too.

**Tests.** `TestStatusSkipsARetiredMachine` fails without the fix. `TestKnownIssueRetiredMachineDoesNotLearnOfItsReplacement` shows the rest.
