# Failed look-ups in the console

**Found by** a review of the project's records, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A missing ID was not looked up again. | The page took `not_found` for final. | It keeps polling. |
| An ID that was copied with a space was not found. | Only the exact text was tried. | The trimmed text follows, because an ID may really end in a space. |
| The Deployments page failed while one group had no leader. | The merged list needs every group. | The page shows the list of a group that answers, and says so. |

**Cost.** The partial list appears only after the 5 s for which a node waits for a leader.

**Test.** `TestConsoleRecoversFromFailedLookups`.
