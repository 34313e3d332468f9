# A mock's 4xx with `Retry-After` reached the program

**Found by** an independent test, by a model, as a lead from reading the code.

**Cause.** `MockService` judged a refusal by its status alone. A 403 with `Retry-After` became `ErrFetchFailed`, whereas a cluster sends the request again.

**Fix.** The mock uses the node's parser and classification, and fails the test as it does for 429.

**Test.** `TestRefusalWithRetryAfterReachesNoProgram`.

A later test found two more differences. The mock ignored a reply's `charset`, byte order mark and invalid text, and now shares that code with the node (`TestServiceRepliesFollowTheRulesOfText`).
`TryMigrate` reported a migration that the engine ignores during a payment (`TestMigrationWithoutAllowAbortWaitsForAReply`).
