package endtoend

import (
	"os"
	"testing"
)

// The second restore is exact, but its source has neither resumed nor confirmed all transactions of the first one.
func TestExactRestoreKeepsTheUnconfirmedTransactionsOfItsSource(t *testing.T) {
	t.Parallel()
	d := startOrderDrill(t, 1, newWitnessedArchive(t, t.TempDir()))
	restoreArchive := func(expectedText string, sealArguments ...string) {
		d.waitForArchive()
		d.cluster.Stop()
		d.planRestore("")
		requireCommand(t, true, expectedText, append([]string{"restore", "seal", d.getPlanPath(), "--stop-source"}, sealArguments...)...)
		d.startRestoredCluster()
	}
	d.startTransaction("confirmed", "order", order{Queue: "confirmed", Job: "confirmed"})
	d.startTransaction("payment", "order", order{Queue: "payment", Job: "payment"})
	d.startTransaction("credit", "order", order{Queue: "credit", Credit: "credit"})
	restoreArchive("The restore is lossy", "--skip-aborts")
	d.sendToQueue("payment")
	d.sendToQueue("credit")
	d.waitForHeldRequests(1)
	d.requireCommand(true, "for which 1 transactions were waiting", "restore", "confirm", "confirmed", "early")
	d.requireCommand(true, "sent 0 requests", "restore", "release", "bank", "--processed", os.DevNull)

	restoreArchive("The restore is exact")
	d.startTransaction("early", "order", order{Job: "early"})
	d.startTransaction("repeated", "order", order{Job: "repeated"})
	d.requireCommand(true, "", "restore", "resume")
	d.startTransaction("new", "order", order{Job: "new"})
	d.sendToQueue("confirmed")
	for _, id := range []string{"confirmed", "early", "new"} {
		d.requireOutcome(id, "")
	}
	d.requireUnconfirmed("payment", "credit", "repeated")
	d.requireCredit("credit", 0)
	d.requireLedgerEqualsBank(&d.bank.payoutBank, "confirmed", "early", "new")

	d.confirmAll()
	for _, id := range []string{"payment", "credit", "repeated"} {
		d.requireOutcome(id, "")
	}
	d.requireCredit("credit", 1)
	d.requireLedgerEqualsBank(&d.bank.payoutBank, "confirmed", "early", "new", "payment", "repeated")
}
