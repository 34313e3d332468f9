# An unannounced machine retired the certificate of a running node

Found by an independent check of the operator's tools, by a model.

**Symptom.** A new machine with a renewed certificate was started before `cluster replace`. It ran no replica, as intended, but the leader in its slot was cut off, and 10 of 10 processed payments aborted with `outcome_unknown`. Three such machines stopped the group.

**Cause.** A regression of the retirement of certificates: every process published its certificate in the registry, even one that did not own its slot.

**Fix.** A process publishes its certificate only while its latest check of the slot's ownership has passed. That check passes if no peer answers, so it remains a guard against a mistake.

**Test.** `TestUnannouncedMachineDoesNotRetireTheCertificateOfItsSlot` fails without the fix.
