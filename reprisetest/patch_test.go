package reprisetest_test

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

// newPatchedProgram waits twice, and returns the patches between the waits that it has run.
func newPatchedProgram(patches ...string) reprise.Program {
	return reprise.NewProgram("patched", func(tx *reprise.Tx, _ struct{}) (applied string, _ error) {
		voyageSignals.Key(tx.ID()).Receive(tx)
		for _, name := range patches {
			if tx.IsPatched(name) {
				tx.Now()
				applied += name
			}
		}
		voyageSignals.Key(tx.ID()).Receive(tx)
		for _, name := range patches {
			if tx.IsPatched(name) {
				applied += name
			}
		}
		return applied, nil
	})
}

func TestPatchAppliesOnlyToTransactionsThatHaveNotPassedIt(t *testing.T) {
	c := reprisetest.New(t, newPatchedProgram())
	ids := []string{"first", "second", "third"}
	for _, id := range ids {
		c.Start(id, "patched", nil)
	}
	for index, patches := range [][]string{{"a"}, {"b", "a"}, {"b", "a", "c"}} {
		reprisetest.Send(c, voyageSignals.Key(ids[index]), "")
		c.Deploy(newPatchedProgram(patches...))
		for _, id := range ids {
			c.GetTransaction(id).Migrate()
		}
	}
	c.Deploy(newPatchedProgram())
	if err := c.GetTransaction("second").TryMigrate(); err == nil {
		t.Error("a transaction that has run a patch migrates to a release without it, expected a refusal")
	}
	for index, expected := range []string{"", "aa", "baba"} {
		reprisetest.Send(c, voyageSignals.Key(ids[index]), "")
		c.GetTransaction(ids[index]).RequireCommit(expected)
	}
}

func TestHeldTransactionRunsAPatchAfterItsLastWait(t *testing.T) {
	newProgram := func(hasFix bool) reprise.Program {
		return reprise.NewProgram("p", func(tx *reprise.Tx, _ struct{}) (bool, error) {
			tx.HoldOnPanic()
			tx.Now()
			if hasFix && tx.IsPatched("fix") {
				return true, nil
			}
			panic("defect")
		})
	}
	c := reprisetest.New(t, newProgram(false))
	x := c.Start("x", "p", nil)
	c.Deploy(newProgram(true))
	x.Migrate()
	x.RequireCommit(true)
}
