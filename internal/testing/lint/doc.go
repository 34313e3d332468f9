// Package lint holds the tests that enforce the layers of docs/architecture.md on the source code.
package lint
