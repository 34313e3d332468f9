# A late repeated start paid twice after the restore of an older backup

A developer, a model, found this with the full promise check, whose cluster had stayed at format version 3 [by mistake](promise-check-upgrade-values.md).
After five restores, all 2,446 requests of starts that clients repeated in the state `running` had another `Idempotency-Key` than in the source. None was held.
The 586 repeated requests of transactions in the backups kept their keys.

A restore raises the format version to 4. Only starts before the state `running` kept the keys of version 3, so this was a regression of the new key derivation.

Now every start keeps the earlier keys until the operator passes `--repeat-upgrade`, also after a further restore. Ending that after the period for descendants was rejected:
a later repetition would pay twice, and a second restore could not tell on which side of that time the source had run a start.

`TestRepeatedStartGetsTheKeysOfItsReleaseAfterABackupOfVersion3` failed in two new cases before the change. The case "version 3, backup after a restore" of
`TestRestoredRequestHasTheKeyOfTheSourceOrIsUncertain` now includes the flag, and a new case without it expects a hold.

The cost is one more step in such a restore. Until that step, keys depend on timing as in version 3, and a further restore holds more requests.
