# The console collapsed repeated spaces

**Found by** an independent check of the clients, by a model.

**How it showed.** The reason of an unmatched message read `its sender is "acme co", expected "acme co"`. The sender had two spaces.

**Cause.** Only names and payloads had `white-space: pre-wrap`. Reasons, waits, holds, events and effects quote names in plain text.

**Fix.** Fields, list items, paragraphs of cards and text cells have it too.

**Test.** `TestConsoleKeepsRepeatedSpaces`, which failed before the fix. It reads `innerText`, because `textContent` does not depend on the style.
