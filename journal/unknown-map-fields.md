# Set stores its argument, and structs carry their unknown fields

**Problem.** `Set` merged the stored fields that its type lacked into its argument. A copy and an update in place can pass equal values, so four known issues gave
an object the fields of another, or refused a valid update. The merge had 1,073 lines.

**Decision.** An embedded `UnknownFields` moves with its struct. Activations that could lose a field are refused, and a `Set` that would still lose one holds its transaction.
200 random sequences of copies, exchanges and deletions give the same stored value as with the complete type.

| Choice | Rejected option | Reason |
|---|---|---|
| Reads and `Set` walk the payload together with the value | The tag `json:",embed"` of another JSON library, which worked in an earlier probe | That needs an exported map, so structs stop being comparable, and it does not cover CBOR of protocol 1. |
| Only map reads fill the field | Filling it in every decoding | A client's message could store a field that a later release trusts. |
| `deploy --migrate` pauses, checks, activates and then migrates | Activating last | Starts would be refused during both passes. The old deployment is paused, so it cannot write meanwhile. |
| The router checks the lists of all groups | A check in `Apply` | One group could refuse after another has activated. The hold covers a start that races with the check. |
| An activation forgets the fields that it drops | A separate command | It only gets that far with `--allow-field-loss`, which a renamed field under `reprise dev` needs. |

**A wrong first draft** probed every member that was missing after decoding and encoding. That is quadratic for a Go map of omitted zeros. The type now decides, and only values with their own JSON methods are probed.

**Limit.** The hold looks at the value that `Set` replaces. A program that reads with a narrower type and writes to another key stores only what it has read.
