# `restore node` refused the registry of an empty node

Found by an independent check of the operator's tools, by a model.

**Symptom.** With credentials, `restore node` refused all 13 nodes that had been started empty: "it contains registry".

**Cause.** Such a node stores the entry for its certificate. The tests of empty nodes used no credentials.

**Fix.** A restore accepts a registry that belongs to no other cluster. It keeps the file, since deleting it could drop a revocation.

**Test.** `TestRestoreKeepsTheRegistryOfAnEmptyNode` fails without the fix.
