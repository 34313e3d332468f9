# One payload from JSON and from Go

## Problem

Payloads are CBOR, and a node converts JSON to CBOR without knowing the program's types. JSON has no byte strings or
integer keys, and does not separate `2.0` from `2`. The CBOR library refuses those mismatches, and its errors do not
locate them: an unknown field is reported as "map element index 3".

## Options

| Option | Assessment |
|---|---|
| Encode Go values in JSON's data model | Loses the compact form of bytes, and leaves the errors as they are. Not built. |
| Write a decoder | A second reflection decoder on the hot path. Not built. |
| **Decode with the library; after a failure, walk the item with the Go type** | The walk converts what is exact, or names the path and the cause. Success costs nothing extra. |

For a contract of seven fields, `go test ./internal/payload -bench Contract` gave 0.45-0.69 µs to decode, 0.55-0.63 µs to
encode and 0.16-0.20 µs to validate, in three runs on a shared machine.

## Details that the library's source forced

- It encodes strings with invalid UTF-8 and values of any depth, and then refuses to decode them. So `Marshal` validates its
  output; otherwise a program could store a value that nobody can read.
- Times are encoded in UTC. With their offset, `time.Unix` would encode differently on replicas in different time zones.
- Floats keep their width. With the shortest form, `ToJSON` could not tell a `float32` 0.1 from a `float64`.
- A type with both `MarshalText` and `MarshalJSON` is encoded by the first and decoded by `UnmarshalJSON`, so that method
  must accept the text form. This is a known difference from `encoding/json`.

JSON is tokenized by `jsontext`, the module form of `encoding/json/jsontext`. `encoding/json` accepts duplicate keys and
replaces invalid UTF-8 silently.
