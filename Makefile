GO ?= go
TOOL := $(GO) tool -modfile=tools/go.mod

.PHONY: build demo test promise-check lint generate clean

build:
	$(GO) build -o bin/ ./cmd/...

demo: build
	bin/freight demo

# Tests that start clusters run after the others, so that they have the machine to themselves.
test:
	$(GO) test $$($(GO) list ./... | grep -v /tests/)
	$(GO) test -p 1 -timeout 30m ./tests/...

# Takes about five minutes. See docs/promise-check.md.
promise-check:
	$(GO) run ./tests/promisecheck run

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "gofmt would change: $$unformatted"; exit 1; }
	$(GO) vet ./...
	$(TOOL) staticcheck ./...
	$(GO) mod tidy -diff

# The generated code is committed. Run this after changing a file under proto/.
generate:
	$(TOOL) buf lint
	$(TOOL) buf generate

clean:
	rm -rf bin dist
