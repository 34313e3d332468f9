# Stored cursors of 0 skipped a retired group

- **Found by** an independent test, by a model.
- **How it showed.** A consumer that had stored the cursors `0,0` of a new cluster resumed after a retirement, and got 18 of 40 outcomes without an error.
- **Cause.** All three clients took cursors that are all 0 for a new consumer.
- **Fix.** Only a consumer without cursors is new. The SQL copy's own detection of this case is gone.
- **Tests.** The resize test resumes at `0,0`. The tests of both packages check the request through a proxy.
- **Cost.** A new consumer that passes zeros to a cluster with a retired group now gets an error, and has to pass none.
