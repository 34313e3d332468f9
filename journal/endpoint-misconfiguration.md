# Misconfigured and failing endpoints

## The problem

In a trial of the runbook, a model that acted as the operator restored a cluster and omitted the endpoints: 29 delivered contracts aborted
within 2 s of the resume. A wrong key in `public_keys` for about 3 s at 1,000 contracts/s aborted 3,017. Both times `cluster status`
said `healthy`, no node logged a warning, and the only alert needed five minutes. (These are the trial's figures.)

## A missing endpoint

| Option | Assessment |
|---|---|
| Fail the fetch, as before | Nothing was sent, so the failure protects nothing, and the abort is permanent. It also reported a certain failure for a request that an earlier leader had claimed. |
| Refuse `deploy` and `restore resume` | It does not cover a reload that drops an endpoint, and an executable may declare endpoints that its programs never use. They warn instead. |
| Keep the jobs in the queue until a reload | It needs a wake-up from the reload and a sweep for ended transactions, and the queue would count as a lasting backlog in the background budget. |
| **Retry like a request that could not be sent** | The backoff, the pacing, the removal of ended jobs and the last error in `tx describe` exist already. The cost is up to 5 s between the reload and the request. |

The job stays unclaimed, so a change of leader does not turn it into `ErrOutcomeUnknown`. No log entry changes, so there is no new format version.

## An invalid signature

At first the program got the error at once, and the fault was only made visible. That left the aborts permanent, so the reply is now kept
until a key verifies it ([fetch-certainty.md](fetch-certainty.md)). A program that must act on a forged reply sets a timeout.

## The alarms

The leader derives them from the results of its attempts; a valid reply costs one store. They end with its term, and the next
leader raises them at its own first failure. The thresholds were chosen, not measured: a fault is reported for one minute, which spans four
scrapes at 15 s, and an endpoint is failing after 5 s without a usable reply, which is the longest retry delay. A 4xx status other than
401, 403, 408 and 429 can be a normal answer, and counts as usable. A single fetch that the service has refused or deferred for 5 s also raises the alarm, because
nothing else would end its wait.

The alarms, and that of a paused deployment, make the cluster `degraded`. A separate list of notices would keep `cluster status --wait`
usable during an outage of a provider, but the trial's operator had trusted the word `healthy`. `/safe-to-stop` ignores alarms.
