# Web console

**Problem.** The console must be embedded, build with `go install` alone, keep 64-bit integers exact, and show IDs that any client can choose.
The API writes integers as JSON numbers, and an ID may be any UTF-8.

Only the chosen options were built, so there are no comparative measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Build | Unbundled modules with JSDoc types | A bundle needs committed output and a check that it is current |
| Rendering | `createElement`, and a function that copies differences into the page | Replacing the page each second loses the focus and the selection. A framework would have to be vendored. |
| Markup in IDs | Strings become only text nodes, and Trusted Types refuse `innerHTML` | Escaping in templates fails with one omission |
| Integers | The source text in the reviver of `JSON.parse`, and `bigint` | A parser in JavaScript works in older browsers, but would have to be vendored |
| Plots | SVG paths that take their colors from the style sheet | uPlot's module has 145 kB, more than the whole console, for three line plots of at most 600 samples |
| IDs in links | A query string in the fragment | In a path, the browser resolves `..` |
| Token | A variable | Browsers write `sessionStorage` to disk to restore sessions. The cost is a sign-in after each reload. |
| Browser tests | chromedp, in the Go harness that starts and kills nodes | Playwright would need a second harness |

**What failed.** The screenshots showed four faults that the assertions had passed: a table of unmatched messages cut off the payload beside a
long sender, single samples were almost invisible, the header wrapped at 900 pixels, and a narrow window put the status below the timeline.
The first keyboard test typed `/` into the field that the key focuses, because chromedp sends a separate character event even after `preventDefault`.

The first screenshot under load had no p99 for two of four groups at 500 commits/s each. The node's latency sample was selected by the same low
bits of the ID's hash as the home group. With a sampling period of four, one group reported 16,000 observations for 4,000 transactions, and the others none.

## Unknown is not zero

The serving node added each node's increase whenever its next report arrived. What a leader had committed just before a pause was
therefore dated to its return, and an idle cluster showed hundreds of commits per second. Starting a new `activity_epoch` on every
return would blank the plots of all groups for one follower. Instead a node that was missing from a status starts from a new
baseline, and the browser leaves a gap for a group whose leaders have not reported at both ends of an interval.

A group without a leader has no transaction counts, because a reachable minority may be arbitrarily far behind. Blanking the
cluster's totals for one such group of 48 would hide them when they matter most, so they are shown as lower bounds.
