# A migration compares the Go values that both programs get

**Problem.** An independent check, by a model, found migrations that succeeded and then dropped a received bid, or paid account `42` instead
of `0042`. The check was a set of heuristics: probes for ignored paths, a comparison of common Go fields, one of the encoded values, and for worker protocol 1
up to 512 probing replays and the struct tags in both ELF files. Each heuristic skipped what it could not pair.

**Rule.** The target gets everything that the source got: it accepts the same messages, and has every field, element and entry with the same value.
What cannot be paired is refused. The description of a value now marks Go maps and has each field's JSON name, which pairs a renamed field exactly. Those are
additional members of the old description, so a deployed executable can still be the source.

| Option | Assessment |
|---|---|
| Report rejections, and mark maps | It fixes both findings, but still skips whatever is below a renamed Go field. |
| Pair a renamed field with any new field of equal value | It needs no annotation, but equal values can hide an exchange. |
| Compare only the encoded values | It misses exchanged tags, and `MarshalJSON` can hide anything. |
| Pair by Go name, then by JSON name | Chosen. With an earlier SDK on either side, no field may be renamed or removed. |

**Numbers.** `TestAcceptedMigrationBetweenRandomTypesKeepsTheOutcome` migrates one of two equal transactions for each of 2,000 seeds.

| Check | Accepted between different types | Changed outcomes, including changes of `Validate` alone |
|---|---|---|
| Third release | 987 | 224: 133 with publications, 91 with inputs, map values and replies |
| This rule | 742 | 0 |

**Protocol 1** reports no values, and no probe shows which Go field gets a member. The operator must declare unchanged types. The other executable then stands in
for it on the CBOR parts, which still finds values that the two protocols decode differently.

**Types.** Equal values do not prove equal arithmetic: `7` as `int64` and as `float64` halve differently. The first version took that for a change of code, and its test
computed nothing. An annotation on each number would miss empty maps and nil pointers, and a tree of types can be exponential, so a replay reports one table of types. Paired members must have
the same kind. The test now multiplies and divides, and accepts 508 migrations between different types, with no changed outcome.

**Limits.** An earlier SDK reports no types, so only its values are compared. Requiring `--unchanged-types` would refuse every upgrade's first migration.
Moving a field into another struct was accepted before, and is now refused.
