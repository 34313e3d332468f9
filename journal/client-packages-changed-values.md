# The Python and TypeScript packages changed values

- **Found by** an independent test, by a model.
- **How it showed.** TypeScript committed a `Map` as `{}`. Both packages returned `81234567890123.49` with other digits.
- **Cause.** Both used encoders that write something for nearly any value, and parsed each fraction as a binary float. The parser of lossless-json also dropped a member `__proto__`.
- **Fix.** Each package has an encoder that lists what it accepts. A number stays a native float only if that has its digits. Returning every fraction as a decimal type
  would have broken the arithmetic of programs that read a Go `float64`. Python's `19.90` is a subclass of `float`, because a sum of `float` and `Decimal` raises an error.
- **Tests.** The tests of random numbers and of values without a JSON form, which `TestInstalledPackages` runs.
- **Cost.** Python's encoder is no longer native code. That was not measured.
