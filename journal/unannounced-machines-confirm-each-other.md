# Unannounced machines confirmed each other

Found by an independent check of the operator's tools, by a model.

**Symptom.** Two new machines were started with the same edited topology file before `cluster replace`. Both became voters, and displaced the registered nodes.

**Cause.** One peer that named a node's address outweighed three that named another. That peer was the other new machine.

**Fix.** An empty node needs three confirmations to overrule an objection. Without an objection it starts as before. Refusing at any objection was rejected, because one such machine would then block the rebuild of a registered node.
An independent check, by a model, then found that waiting machines started once the objecting peers were down. An objection now lasts until its peer withdraws it.

**Open.** Four unannounced machines of one group still confirm each other, and so do two that have had `node init`. `TestKnownIssueFourUnannouncedMachinesConfirmEachOther` shows the first.

**Cost.** An empty node with two silent peers starts 10 s later.

**Tests.** `TestUnannouncedMachinesDoNotConfirmEachOther` and `TestUnannouncedMachineRemembersTheObjectionsOfStoppedPeers` fail without the fix.
