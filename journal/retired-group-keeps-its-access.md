# The keys of a retired group kept an administrator's access

**Found by** an independent test, by a model: after `cluster retire`, a key from a freed machine terminated a contract.

**Cause.** A certificate is retired when its slot runs with a later one, which the slots of a retired group never do.

**Fix.** The registry's entry for the retired group refuses all its certificates. The refusal carries that entry, so a node of the group that has missed it learns why.

**Cost.** One more look-up in the registry per request of a node.

**Test.** `TestCertificateOfARetiredGroupGivesNoAccess`, on real processes.
