# Unknown names and the empty key

**Problem.** A misspelled counter read as 0, a misspelled map as absent, and their exports and reservations as empty.

| Rule for an existing name | Verdict |
|---|---|
| A stored deployment declares it | Unused deployments are removed automatically, and their data would become unreadable. |
| A replicated set of all names ever declared | Lacks the deployments that were removed under format version 2. |
| Declared, or the requested key has a value | One empty account of a retired counter would fail a whole snapshot. |
| **Declared, or any key of any group has a value** | Needs no replicated state. |

A node asks the leaders only about a name that has no value in the read, and remembers each name that one confirms.
A leader scans its data, one seek per shard, only for a name that it does not declare.

## The empty key

An unset field sent money to the key `""`. The SDK now aborts a credit to it. A check in `Apply` would also cover
executables of worker protocol 1, but would abort suspended transactions that use this key on purpose, possibly after
a fetch has paid. Reads and debits stay allowed, so that a program can move what is there.
