# A request was sent after the service had forgotten its key

Found by an independent check of backups, by a model. The unlimited default came from a model's reading of this journal.

**Symptom.** After two restores a service processed a payment twice. Without a `key_retention`, a request was repeated at any age.

**Cause.** `MarkRestored` replaced the earlier restoration, so the age counted from the later backup.

**Fix.** From format version 4, a restoration keeps its predecessors. A transaction has the backup time of the first restore that covers it and
did not permit repetitions, whatever a later restore decides.

Without a `key_retention`, the leader assumes 24 hours. A plain default was the first idea, but it would abort every restored contract that
fetches more than a day after its backup, by a setting that nobody chose. The fetch waits instead, with an alarm, until the operator sets the value.

**Cost.** Those fetches wait for an operator. A service that forgets keys within a day still needs the setting.

**Tests.** `TestLaterRestoresKeepTheSendTimeOfAnEarlierSource`, `TestRepeatedRestoresKeepCursorsAndSendNoForgottenRequest`.
