# Extreme values in every field of the API

After one timestamp had stopped a group for good, no test covered the other fields. `TestExtremeValuesInEveryFieldStopNoGroup` derives about 3,100 requests from the descriptors, so it covers
new methods too. Each changes one field of a plausible request. After each method, transactions must commit in both groups, and no node may have logged a panic or an error.

It found nothing. It changes one field at a time, and its cluster has no restore, upgrade, quarantine or held request, so those methods are tested only up to their first refusal.
