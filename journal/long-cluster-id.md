# A long cluster ID prevented backups

**Found by** a review of the journal, by a model.

**Symptom and cause.** A restore appends 26 bytes to the cluster's ID, and the limit of 128 bytes included them. `backup create` therefore refused an ID above 102 bytes.

**Fix.** The limit applies to the ID without that suffix. The whole may have 255 bytes, the most that the handshake of peers encodes.

**Cost.** Earlier releases refuse the topology of such a restored cluster.

**Test.** `TestLongestClusterIDCanBeRestored`.
