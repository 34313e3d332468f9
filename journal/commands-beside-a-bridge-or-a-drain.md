# Commands of the operator waited in vain, or named the wrong cause

**Found by** an independent test, by a model. None loses data.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `deploy` waited until its timeout for a group that was drained and retired meanwhile. | It kept the shard map of its start. | The upload ends for a removed group, and the activation skips it. | `TestDeploySkipsAGroupThatIsRemovedDuringTheUpload`, with real servers and modelled groups |
| On a bridge, `cluster resize` retried for 24 hours, or blamed another command. | It did not ask for the format version. | It and `cluster move` refuse, and name the upgrade. A silent node delays them by a second. | `TestDataOfEarlierReleasesOpensWhole` |
| After a kill just before its exit, a repeated `restore node` said only that the directory is not empty. | The replica was complete. | The error says so. It stays an error, because that replica may have run. | The existing refusal's test now requires that text. |
| The systemd unit makes an archive's directory read-only, by reading. | `ProtectSystem=strict` | The manual names the setting. | None; systemd was not available. |

A bridge also accepts an executable of the new SDK, and stores its manifest without the new fields. The upgrade's steps forbid that deployment, and the bridge is a fixed commit, so this is unchanged.
