# Expired outcomes

**Problem.** After `retention`, a look-up, a wait and the stream returned a commit without a result, which the Go client
decoded as zero with a nil error. An abort lost its message just as silently.

## Detecting expiry

| Option | Verdict |
|---|---|
| Compare the block's time with the retention | Wrong for up to a minute, until the details are really dropped, and after any change of the setting. |
| A flag in the tombstone | Tombstones of format version 2 have none. |
| No result and no message | Wrong for a program that returns `errors.New("")`. |
| **That, and no audit** | Exact for every stored format. |

The audit is read only if an outcome has neither a result nor a message, so retained outcomes cost no further read.

## Clients that ignore the new field

`Transaction.expired` does nothing for a client that is already built. Failing the call would hide the status, which is
kept forever, and would end every stream from cursor 0. A well-formed placeholder decodes into some type: a text into a
string result, a map into any struct. The protobuf result is therefore the byte `0xff`, which is malformed CBOR. JSON
omits the result. A node of the earlier release that forwards such an outcome as JSON fails the call.

## Absent values

The result of an open or aborted transaction, and an absent map entry, also decoded as zero. `Value.Decode` now fails for
every empty value. A placeholder byte as for expiry would have broken `len(value) > 0`, the documented test for presence.
