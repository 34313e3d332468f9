# The compatibility test sent a request to the bank of its recording

**Found by** CI, once, at a load average of 100 to 150. In `TestDataOfEarlierReleasesOpensWhole/format3/reference`, a request stayed in flight for over 60 s without a failed attempt, although its timeout is 20 s.
That subtest runs only the executables of the second release.

**Cause.** The test restarts the recorded data with the URL of a new bank. A leader keeps the replicated configuration until a majority has reported its files, as documented.
That one has the recording's bank, which still ran, never answers this request, and has a timeout of 3 minutes. No other timeout of the test exceeds 20 s.

**Evidence.** The race did not recur in six runs on two cores each. With the earlier configuration forced for 3 s, the test failed with the same description, and passed with the fix.

**Fix.** After the recording, its bank answers 429, which every release repeats. It could also have processed a payment that the new bank did not know of.
Closing it was rejected, because another test could take its port.
