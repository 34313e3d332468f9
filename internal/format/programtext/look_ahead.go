package programtext

// LookAheadPatch is a Choice.skipped_patch after which a stage that continues does not execute the first step of the next one.
// Executables that predate that look-ahead ignore this marker, but would not decode one of a new kind.
const LookAheadPatch = "reprise: look-ahead"
