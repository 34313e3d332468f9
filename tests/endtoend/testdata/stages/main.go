// Command stages has transactions with stages, follow-ups and payments. The suffix of the executable selects a release.
package main

import (
	"bytes"
	"os"
	"slices"

	"github.com/gendry-freight/reprise"
)

var (
	accounts = reprise.NewCounter("accounts")
	bank     = reprise.NewEndpoint[string, struct{}]("bank")
	proofs   = reprise.NewChannel[struct{}]("proofs")

	isSecondRelease bool
)

func deposit(tx *reprise.Tx, amount int64) (int, error) { return 0, accounts.Add(tx, tx.ID(), amount) }

func main() {
	content, _ := os.ReadFile("/proc/self/exe")
	isSecondRelease = bytes.HasSuffix(content, []byte("second"))
	if _, release, isChild := bytes.Cut(content[len(content)-len("child-1"):], []byte("child-")); isChild {
		serveChild(string(release))
		return
	}
	reprise.Serve(slices.Concat(loopPrograms, branchPrograms, stagePrograms, followUpPrograms, []reprise.Program{reprise.NewProgram("deposit", deposit), reprise.NewProgram("pay", pay)})...)
}
