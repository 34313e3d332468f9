# A `read` token got a panic's value through an audit's completion

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** A program sent a message whose `Validate` panicked. The error message was filtered, but `audit.completion` had the panic's value.

**Cause.** Validating a message in its sender was new, and put the error into the completion. The filter examined only the record.

**Fix.** The node withholds such a completion from everybody but administrators. Leaving the value out in the SDK was rejected, since administrators need it.

**Test.** `TestCompletionWithAPanicValueIsWithheld`, which failed before the fix.
