# One node's configuration decided outcomes

Found by independent checks of fetches and of suspected defects, by models, on real processes.

| Trigger | Effect | Cause |
|---|---|---|
| Only the leader's header file is outdated, and the service answers 403 | 200 of 200 transactions aborted; the status was healthy | Only inline secrets were compared. |
| The same with an inline header and two nodes down | 200 of 200 aborted | The comparison required three equal peers. |
| No three topology files of a new group agree | Requests were sent, non-idempotent ones twice | Without a configuration the leader used its own file. |
| The leader is reloaded first with a new URL | It checked the old server against the system's roots | `ca_file` was copied only for the same origin, and its absence meant the system's roots. |

## Fix

- Each status carries one hash per endpoint, over the query, the resolved headers and the certificates of `ca_file`. A node is
  outvoted if more running nodes share another hash. It sends nothing to that endpoint, raises `configuration_differs` and hands over.
- The scheduler sends only with secrets whose hash was compared. A flag from the state stage would leave a gap, because a reload
  reaches the fetch client first. Earlier, the wrong value was sent until the handover.
- If the running nodes are split 2:2, nothing tells the wrong secret from the right one, so all raise the alarm and fetches wait. Nobody hands over,
  because no successor could send (`TestFetchWaitsWhileTheSecretsAreSplitEvenly`).
- An independent check of that rule, by a model, noted that a 3:2 split then stopped the fetches when one of the three nodes failed. The last status of the failed node
  now breaks the tie, so its failure changes no verdict (`TestMajorityOfSecretsKeepsFetchingAfterOneOfItsNodesStops`). That status is only in memory, so a node
  that restarts during the failure sees an even split (`TestKnownIssueEvenSplitOfSecretsStopsFetches`).
- A group without a configuration fetches nothing.
- A leader whose file lacks the origin of an `https` endpoint sends nothing to it. Declaring `ca_file` in the replicated configuration
  was rejected: equal files would have different digests in two releases.

## Cost and limits

A credential that some nodes of a group share and others do not now raises an alarm on the smaller set. If each node has its own
credential, a wrong one still decides (`TestKnownIssueWrongSecretThatIsNotOutvotedDecidesOutcomes`). The leader sees the same hashes and the same 4xx as for a
genuine refusal. Only a second request with another credential distinguishes them, and an endpoint that is not idempotent must not get one. For an
idempotent endpoint that would need a handover per refusal, or requests from followers; neither was built. Fetches wait briefly during a rotation.

Tests: `TestSecretsOfMoreNodesOutvoteThisNode`, `TestLeadersFileAlonePermitsNoRequest`, `TestDeclarationGetsTheCAFileOnlyForItsOrigin`.

## Why the two open cases remain

Neither has a fix for an endpoint that is not idempotent, short of a request that no program has made or a second one after a final refusal.

- With five different secrets, take one run in which the leader's is revoked, and one in which all are valid and the service forbids this payment. The hashes and the 403 are equal in
  both, so the group acts alike. The second run requires `ErrFetchFailed` and no further request.
- With the secrets A, A, B, B and a silent fifth node, take one run in which only A is valid and one in which only B is. They are equal until a request is sent, so a rule that sends uses
  the wrong secret in one of them, and fails a fetch. Waiting is the only rule that is right in both. Storing the fifth node's last status on disk would narrow the case, and was not built.
