# `null` became 0

- **Found by** independent tests, by a model.
- **How it showed.** A reply's `"price": null` committed as 0 beside an ignored member with a duplicate key, deep nesting or `1e999`. So did `null` for a
  `big.Int`, and a whole `"payload": null` of the JSON API.
- **Cause.** The SDK converted a reply to a payload for the check, and skipped the check if that failed. The check knew only Go's numeric kinds. The JSON API
  and the Python client took a null payload for an absent one.
- **Fix.** `CheckReply` has a parser that accepts what `encoding/json` accepts, and its failure refuses the reply. A type that decodes itself is refused if `null` decodes to
  a value that encodes as 0. Refusing `null` for every such type would have broken times and nullable wrappers. `Choice.checks_used_members` selects the new rules, so earlier records replay as before.
- **Tests.** `TestValuesArriveExactlyOrAreRefused`, `TestReplyIsCheckedByTheRulesOfItsRecord`.
- **Cost.** Three bytes in the record of a reply that has `null` or the status 202.
