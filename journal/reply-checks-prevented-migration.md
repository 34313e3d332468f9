# The stricter checks of replies prevented migrations

- **Found by** an independent test of the fix for `null`, by a model.
- **How it showed.** 6 of 14 transactions of an earlier executable did not migrate to a rebuild of the same source, which "reads a reply differently".
- **Cause.** A node set `Choice.checks_used_members` whichever SDK read the reply first, and the new SDK also took `InexactReplyPrefix` for that flag. The first fix had accepted this as a safe refusal, which was wrong.
- **Fix.** The manifest states whether an SDK knows the flag. Only its replies get it, and only the flag selects the new rules.
- **Test.** `TestRepliesOfAnEarlierSDKReplayUnchangedAfterAMigration`.
- **Cost.** None.
