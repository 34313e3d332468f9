# A value means what encoding/json says

## Problem

Under worker protocol 1, Go values went through the CBOR library, and a node converted JSON to CBOR without knowing the
program's types. The two paths disagreed with each other and with `encoding/json`: a decimal lost digits as a `float64`, a
type with both JSON and text methods was written by one and read by the other, and a number became a time. Suspended
transactions keep their executables, so those rules must also survive, in both directions.

## Options

| Option | Assessment |
|---|---|
| Store JSON text | A contract takes 9-11 µs to decode through JSON text and the strict decoder, against 0.9 µs, and is decoded in every step. Old workers cannot read `"5"` for the tag option `string`. |
| Put a CBOR tag on each number that a `float64` would change | By the library's source, an old worker gets a `cbor.Tag` in an `any`. Python writes `2.0`, so this is common. Not built. |
| No header: try `encoding/json`, then the old rules | Whatever the first refuses, the second accepts again, and an `any` in an old record changes its type. Not built. |
| **A header that names the rules, the old CBOR, and the JSON text if the CBOR does not convert to it** | Three bytes for most values. Old readers get the CBOR part. |

- The API has the three parts as separate fields, so old clients and nodes need no negotiation.
- A leader below format version 3 logs only the CBOR part. The worker pool removes the rest for a worker of protocol 1.
- A value without a header is decoded by the unchanged old rules, so old records replay.
- CBOR from a client without an encoding gets the rules of `encoding/json`. If those refuse it, the old rules apply only
  if the old encoder writes the same items again. That admits an old Go client, and refuses a number as a time.
- Types made only of booleans, integers and strings skip the JSON text. Floats do not: a `float32` 0.1 widens to another
  `float64` than the text `0.1`. The differential test requires 1,000 valid and invalid cases on each path.

## Cost

I first deleted the codec for flat structs ([step-function.md](step-function.md)), expecting no measurable loss. That was
wrong, so it is back. The runs alternated on a machine at a load of 15 to 40 on 32 cores.

| | Protocol 1 | Without the flat codec | With it |
|---|---|---|---|
| Encode a contract, ns (`-bench Contract` in `internal/format/payload`) | 383, 348, 380 | 820, 800, 728 | 384, 355, 343 |
| Decode it, ns | 460, 471, 341 | 843, 879, 925 | 469, 467, 442 |
| One contract in process, µs (`-bench InProcess/contract`): median and range of 15 | 35 (24-44) | 48 (27-58) | 40 (26-44) |

The middle column's first two rows come from an earlier series, in which protocol 1 took 409-422 and 520-794 ns. The last cell
also includes the other changes of protocol 2 to the SDK; I did not separate them.

## Details

- The CBOR library encodes invalid UTF-8 and any depth, and then refuses to decode them; `encoding/json` replaces invalid
  UTF-8 silently. `Marshal` refuses both. JSON is tokenized by `jsontext`, which also refuses duplicate keys.
- `Marshal` encodes through a pointer. Otherwise `encoding/json` writes a `big.Int` field as `{}`.
- Members are sorted, so two names for one field are refused instead of the later one winning.
- A time keeps its offset. Replicas still agree, because `Serve` sets `time.Local` to UTC.
- Neither library's errors have array indexes and values. After a failure, a walk of the item with the Go type finds them.

## Unknown fields of map values

`Set` merges three values: the stored one, that value decoded and encoded again, and the update. What the second lacks is
unknown to the type. Unlike a list of struct fields, this covers types with their own `UnmarshalJSON`. Such a method may read
a former name that it never writes, so a field is kept only if it does not change what the type decodes.

Matching slice elements by index would move a field to another element after a removal. They are matched by their known
part, and a changed element with unknown fields is an error.

A node cannot do this for a worker of protocol 1: without the type, a missing field may also be one that the program has
cleared, under `omitempty` or as a key of a Go map.
