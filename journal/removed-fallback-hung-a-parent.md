# A parent waited forever for a removed fallback

**Found by** an independent test, by a model, in plain use.

**How it showed.** A parent followed several migrations, and its first release was removed. It then migrated to an executable without its child's program, and started a child that the newest
release rejects. It stayed prepared with its holds, `Cancel` stayed pending, and the cluster was `healthy`.

**Cause.** A parent's own executable is its only fallback while that has the child's program, so earlier releases may go. The last migration made them fallbacks again, and the child's group
repeated the download of one without an end.

**Fix.** `SelectFallbacks` omits what the parent's group has removed. The child's start is then refused, as it would have been before that migration.
Keeping every release since a parent's start was rejected: a migration exists to retire them.

**Test.** `TestParentDoesNotWaitForARemovedFallback`.
