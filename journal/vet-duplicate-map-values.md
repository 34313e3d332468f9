# Vet missed dependences on duplicate map values

Found by a model while it removed [false positives](vet-false-positives-in-map-order.md).

**Symptom.** `reprise vet` accepted a callback that inverts a map, and a loop that sends `"settled as " + role` to each party. Both depend on the order if two values are equal.

**Cause.** Any parameter of a callback counted as the key, and only a direct mention of the key made two messages differ.

**Fix.** A function records which arguments of its callback vary without depending on the key. The solver propagates that through wrappers and iterators,
and the callback is checked again with that parameter as the value. Dependence on the key follows assignments and the conditions around them.

**Cost.** A callback that writes by values that happen to be distinct needs `//reprise:ignore`, as a loop already did.

**Test.** `invertMap` and `sendRoles` in analyzer/testdata/faulty, whose first cases failed before as a known issue, and `useDerivedKeys` in analyzer/testdata/clean.
