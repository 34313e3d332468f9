# Release archives and the second language

## The version

`go install MODULE@VERSION` records the version in the executable, but a build from an unpacked archive records `(devel)`.

| Option | Binary archive | `go install ./cmd/...` in the source archive | `make dist` in the source archive |
|---|---|---|---|
| `-ldflags -X` in `make dist` (the first version) | Right | `devel` | Needs the version again |
| An embedded file that is empty in the repository and filled in the archive | Right | Right | Right |

The file won. The binaries are compiled from a copy of the archived files, so a file that is missing from the source archive
fails the release and not the user's installation.

## Reproducibility

The archives are written with `archive/tar` and `compress/gzip`, so the Go toolchain is the only tool that affects their bytes.
`git archive` was no option, because a source archive has no repository and must reproduce the release. For the same reason the
modification time is a constant and not the commit's. With a repository only tracked files are packed: operators create keys
and data directories in checkouts. Without one, git lists the files through an empty temporary repository, which keeps
`.gitignore` the only list of exclusions.

The test unpacks the source archive elsewhere with another umask, time zone, `GOAMD64` and `GOFLAGS`, and requires equal checksums.
The first `make dist` took 35 s on 16 cores, with 237 s of CPU time; nothing had been compiled for arm64 before. The reproduction
takes 7 s on 2 cores with a filled build cache. The archives had 16.2 MB (amd64), 14.5 MB (arm64) and 1.1 MB (source).

## Testing the manual

The tests run the pages' own `sh` blocks, because a copy of the commands in a test says nothing about the page. The git route
gets an empty module cache: the test's tag has other content in each run, and Go treats a cached version as immutable. The user's
cache serves as a `file://` proxy, and `-trimpath` lets builds from both caches share compiled packages. The package takes 104 s on
2 cores with a filled build cache, of which the three demos are about 45 s. They run in sequence, because a demo fails if a fault is late.

## TypeScript and not Python

Python's standard library has exact integers and would have needed no package. But the web console needs a JavaScript type checker
and linter anyway, and one `package.json` serves both. The cost is `lossless-json`, because `JSON.parse` in Node.js 20 rounds
above 2^53, and `node:https` in place of `fetch`, which has no option for a certificate authority.

`curl --retry` alone does not repeat a request after a broken connection, which is the case in which the outcome is unknown.
`--retry-all-errors` does, but with `--fail` it also repeats refusals. The script therefore omits `--fail` and checks the status itself.
