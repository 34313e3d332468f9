// Package lint holds the tests that enforce the layers of docs/architecture.md, the determinism of a replica and the
// conventions of the source code.
package lint
