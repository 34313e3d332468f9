# Checking the conversion and the payment rules from outside

## Problem

Format 5 converts every open transaction, and the rules for requests with effects replace those for cancellations. The stored fixtures
have few kinds of waits, no pending request and no timer that fires. The promise check has one kind of payment.

## Data of earlier releases

| Option | Decision |
|---|---|
| More stored archives | Rejected. A recording with its executables has about 200 MB, and always has the same cut. |
| Record with each release's executables in every run | Chosen. All three took 16 s together, and each run cuts other commits in flight. |

Expected outcomes are written in the cases. Each earlier release also finishes a copy of its own data, except for the timers. That checks the
expectations, and yields the idempotency keys of requests that were unsent at the upgrade, without repeating their derivation.

Short timers would race with the upgrade. They last 6 h and 8 h instead, and the converted nodes restart with clocks that are 7 h later.

The test found two defects in restores of the first release, whose backups have no configuration and no times of messages: 530 answered
requests were reported as orphans, and a message was delivered after its explicit TTL. It then found that the second fix crashed starting bridge nodes.

## Bank check

Its first version found nothing in 65,000 contracts under 40 faults, because every program aborted after a failed transfer. With programs that
commit instead, 216 of 216 such commits hid a paid request. Commits now list those.

One rule was wrong: that a transaction which allows an abort is never held. It is held after a panic while an attempt is in flight, as 12
of 38,384 contracts showed. The check now requires that such a hold ends without `Terminate`.

| Planted defect | Violations in one short run |
|---|---|
| A deadline ignores unresolved requests | 6 of 9 contracts to which the rule applied |
| `Cancel` ignores a possibly processed attempt | 12 of 59 |
| A read-only request in flight counts as blocked | 7 of 31 |

Neither check covers credentials, and the bank check covers no restore.
