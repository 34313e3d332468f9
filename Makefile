GO ?= go
# Only the command line sets these, not an unrelated environment variable.
VERSION :=
SOAK_FLAGS :=
PACKAGE_DIRECTORY := bin/packages
TOOL := $(GO) tool -modfile=tools/go.mod

.PHONY: build bridge clients demo dist nginx postgres seaweedfs test test-compile test-race test-release promise-check soak lint lint-go lint-python lint-shell lint-typescript generate clean

build:
	$(GO) build -o bin/ ./cmd/...

# Builds bin/reprise-format4, bin/reprise-format5 and bin/reprise-format6, which open the data of earlier releases. See docs/upgrade.md.
bridge:
	$(GO) run ./internal/distribution -bridge bin

# Builds the packages of the Python and TypeScript clients. See docs/clients.md.
clients: bin/python/installed node_modules/.package-lock.json
	bin/python/bin/python -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir '$(PACKAGE_DIRECTORY)' clients/python
	npm run --silent build:client
	npm pack --silent --workspace clients/typescript --pack-destination '$(PACKAGE_DIRECTORY)'

demo: build
	bin/freight demo

# Writes the release archives to dist/. VERSION=v1.2.3 names them. See docs/installation.md.
dist:
	$(GO) run ./internal/distribution -version '$(VERSION)'

# Installs the PostgreSQL server that tests start, unless there is one. The tests of root run it as another user, who may
# have no access to bin/, so root gets Debian's package.
postgres:
	@if command -v initdb >/dev/null || test -n '$(wildcard /usr/lib/postgresql/*/bin/initdb bin/postgres/bin/initdb)'; then :; \
	elif test "$$(id -u)" -eq 0; then apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends postgresql; \
	elif command -v micromamba >/dev/null; then micromamba create --quiet --yes --prefix '$(CURDIR)/bin/postgres' --channel conda-forge postgresql; \
	else sudo apt-get update && sudo apt-get install --yes --no-install-recommends postgresql; fi

# Installs the S3 server that tests start, unless there is one.
seaweedfs:
	@if command -v weed >/dev/null || test -x bin/seaweedfs/bin/weed; then :; \
	elif command -v micromamba >/dev/null; then micromamba create --quiet --yes --prefix '$(CURDIR)/bin/seaweedfs' --channel conda-forge seaweedfs=4.18; \
	else echo 'The test with SeaweedFS is skipped, because neither weed nor micromamba is installed.'; fi

# Installs the proxy that tests start, unless there is one.
nginx:
	@command -v nginx >/dev/null || test -x /usr/sbin/nginx || \
	{ test "$$(id -u)" = 0 && apt-get update && DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends nginx; } || \
	echo 'The tests with nginx are skipped, because it is not installed.'

# These are the settings of `make dist` and `reprise deploy`. With them, the tests, the linters, the programs and the earlier
# releases share their compiled packages.
lint-go lint-shell promise-check test test-compile test-release: export CGO_ENABLED := 0
lint-go lint-shell promise-check test test-compile test-release: export GOFLAGS := $(shell $(GO) env GOFLAGS) -trimpath

# docs/testing.md describes the test targets.
test: nginx postgres seaweedfs
	tests/run.sh ./...

# Only fills the build cache.
test-compile:
	$(GO) list -deps -export -test ./... >/dev/null

# Runs every package that has a file with the build tag release, and plants the known bugs in the simulator.
test-release: nginx postgres seaweedfs
	GOFLAGS="$$GOFLAGS -tags=release" tests/run.sh $(sort $(dir $(shell grep -l '^//go:build .*release' $(call find_sources,*.go))))
	$(GO) run ./internal/testing/simulator/cmd/plant

# The packages whose code or tests run several goroutines.
RACE_PACKAGES := . ./client ./reprisetest $(addprefix ./internal/, \
	admin/backup admin/inspection admin/restore admin/sqlcopy auth/registry consensus/transfer consensus/wal \
	freight/checker freight/feed freight/parallel freight/player freight/trace localcluster \
	node node/fetch node/monitoring node/server node/transport \
	platform/disk platform/eventloop platform/kv/pebblekv platform/socketloop platform/timerslack \
	program/execution program/workerpool replica/memory rpc/routing)
# These cover load, fetches, failover, a rebuild, metrics, a backup and a restore. A test that deploys a directory
# cannot be listed, because that builds without cgo.
RACE_CLUSTER_TESTS := TestBackupUnderLoadRestores|TestJSONLogOfFailoverAndRebuild|TestMetricsCountEachEventOnce

# Needs a C compiler. GOFLAGS also reaches the builds of the nodes, and a report of any process fails the run.
# The client runs alone, because some of its tests use the real clock.
test-race: postgres
	$(GO) test -race -short $(filter-out ./client,$(RACE_PACKAGES))
	$(GO) test -race -short ./client
	reports=$$(mktemp -d) && trap 'find "$$reports" -type f -exec cat {} +; rm -rf "$$reports"' EXIT && \
	GOFLAGS="$$GOFLAGS -race" GORACE="log_path=$$reports/race atexit_sleep_ms=0" \
	$(GO) test -count 1 -run '$(RACE_CLUSTER_TESTS)' ./tests/endtoend && test -z "$$(ls "$$reports")"

# Takes 10 to 15 minutes. See docs/promise-check.md.
promise-check:
	$(GO) run ./tests/promisecheck run

# Takes a little over two hours. SOAK_FLAGS='--duration 10m --interval 30s' shortens it. See docs/freight.md.
soak: build
	$(GO) build -o bin/freight-next-version ./internal/freight/soak/nextversion
	bin/freight soak --deploy bin/freight-next-version --out bin/soak-$$(date +%Y%m%d-%H%M%S) $(SOAK_FLAGS)

lint: lint-go lint-python lint-shell lint-typescript

lint-go:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "gofmt would change: $$unformatted"; exit 1; }
	$(GO) vet -tags release ./...
	$(TOOL) staticcheck -tags release ./...
	$(GO) mod tidy -diff

# Lists the files that match the pattern $(1), without dependencies and build output.
find_sources = $(shell find . \( -path ./.git -o -path ./node_modules -o -path ./bin -o -path ./dist \) -prune -o -name '$(1)' -print)

lint-shell:
	$(TOOL) shellcheck .ci/run $(call find_sources,*.sh)

# Each directory of TypeScript or JavaScript has a tsconfig.json that extends tsconfig.base.json. `npm run format` fixes the layout.
lint-typescript: node_modules/.package-lock.json
	node_modules/.bin/biome ci --error-on-warnings
	node_modules/.bin/tsc --project clients/typescript
	for project in $(call find_sources,tsconfig.json); do node_modules/.bin/tsc --noEmit --project $$project || exit 1; done

node_modules/.package-lock.json: package.json package-lock.json
	npm ci

# `bin/python/bin/ruff format clients/python` fixes the layout.
lint-python: bin/python/installed
	bin/python/bin/ruff format --no-cache --check clients/python
	bin/python/bin/ruff check --no-cache clients/python
	cd clients/python && ../../bin/python/bin/python -m mypy --cache-dir ../../bin/mypy-cache

# Installs the Python tools with micromamba if it is on PATH, and otherwise with pip.
bin/python/installed: clients/python/requirements-dev.txt
	rm -rf bin/python
	if command -v micromamba >/dev/null; then \
		micromamba create --quiet --yes --prefix '$(CURDIR)/bin/python' --channel conda-forge python=3.11 pip $$(cat $<); \
	else \
		python3 -m venv bin/python && bin/python/bin/python -m pip install --quiet --requirement $<; \
	fi
	touch $@

# The generated code is committed. Run this after changing a file under proto/.
generate:
	$(TOOL) buf lint
	$(TOOL) buf generate

clean:
	rm -rf bin dist node_modules clients/typescript/dist
