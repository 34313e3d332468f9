// Command stages has transactions with stages, follow-ups and payments. The suffix of the executable selects a release.
package main

import (
	"bytes"
	"os"

	"github.com/gendry-freight/reprise"
)

var (
	accounts = reprise.NewCounter("accounts")
	bank     = reprise.NewEndpoint[string, struct{}]("bank")

	isSecondRelease bool
)

func deposit(tx *reprise.Tx, amount int64) (int, error) { return 0, accounts.Add(tx, tx.ID(), amount) }

func main() {
	content, _ := os.ReadFile("/proc/self/exe")
	isSecondRelease = bytes.HasSuffix(content, []byte("second"))
	reprise.Serve(reprise.NewProgram("deposit", deposit), reprise.NewProgram("pay", pay))
}
