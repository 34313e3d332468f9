# A repeated rollback reactivated the faulty release

**Found by** a model's review of the manual. `TestDeploymentCommands` had asserted the behavior.

**Cause:** a rollback is an activation, so the faulty release became the predecessor.

**Fix:** without an ID, `rollback` refuses a predecessor that was uploaded after the newest deployment, and names both. The order of
uploads is already replicated, so the format is unchanged. Succeeding without a change was rejected, because an operator who has deployed an old
executable again would be told of a rollback that did nothing. **Cost:** that operator must name the ID.

**Test:** `TestDeploymentCommands`.
