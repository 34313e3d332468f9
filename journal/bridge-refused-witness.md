# The bridge refused an archive with a witness

**Found by** an independent check of the conversion, by a model. With `#witness=` in the topology, a node on data of the fourth release exited at its start.
That hit an operator who added the witness with the new executable, and a node that had missed the conversion.

**Cause.** The bridge ignores fields that it does not know, but the witness is a part of one that it validates.

**Fix.** The bridge cuts the witness off when it loads the topology. So it keeps the URL that its group has, and the witness takes effect with the conversion.
Passing the bridge an edited copy of the file was rejected, because SIGHUP would reload that copy.

**Test.** `TestConversionAdoptsTheWitnessThatTheBridgeIgnores`, on real processes.
