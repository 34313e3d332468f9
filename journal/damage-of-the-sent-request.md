# The simulator did not damage the request that is sent

**Found by** an independent reading of the project's history, by a model.

`TestDamagedRequestIsNotRetried` passed without reaching the leader's checksum of a request. `DamagedRequests` replaces the body in the
replicated state, and the scheduling stage sends the body of its own job.

**Fix.** `Node.DamageFetchJobs` changes the jobs' bodies, and the test requires that the leader stops for damaged memory and that the
transaction commits. It is no element of `Damages`, so the schedules of existing seeds are unchanged.

**Test.** The planted bug `unverified-request` removes the checksum. The test then fails, because the endpoint receives the damaged body.
