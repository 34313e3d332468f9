package endtoend

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestInspectOnlyReadsAndBackupOnlyCreatesBackups(t *testing.T) {
	h := startCluster(t, localcluster.Config{GroupCount: 2, Secure: true})
	const accountCount, depositAmount = 8, 7000
	for index := range accountCount {
		h.depositFunds(fmt.Sprint("shipper-", index), depositAmount)
	}
	h.startTransaction("c-1", "settle", settlement.Contract{Shipper: "shipper-0", Carrier: "carrier", Lane: "CNSHA-NLRTM", Base: 1000, Escrow: 5000})
	_, err := h.client.Send(h.ctx, client.Message{ID: "proof-2", Name: "proofs", Key: []string{"c-2"}, Sender: "carrier"})
	h.requireNoError(err)
	inspectToken, inspectPath := h.createToken("support", "--scope=inspect")
	_, backupPath := h.createToken("backup-job", "--scope=backup")
	t.Setenv(credentials.AddressVariable, strings.Join(h.cluster.GetClientAddresses(), ","))
	t.Setenv(credentials.CAVariable, h.cluster.GetCredentials().CAFile)
	requireWithToken := func(tokenPath string, expectsSuccess bool, expectedText, commandLine string) {
		t.Run(strings.Fields(commandLine)[0], func(t *testing.T) {
			requireCommand(t, expectsSuccess, expectedText, append(strings.Fields(commandLine), "--token-file", tokenPath)...)
		})
	}
	inspector := h.connectWithToken(inspectToken)
	deployments, err := inspector.ListDeployments(h.ctx)
	h.requireNoError(err)
	deploymentID := deployments[0].Id

	for _, commandLine := range []string{
		"tx start deposit d-1", "tx send proofs c-1", "tx publish arrivals a", "tx cancel c-1", "tx terminate c-1",
		"tx resolve c-1 --failed --key " + strings.Repeat("0", 64), "message delete --channel proofs",
		"restore confirm c-1",
		"deploy " + filepath.Join(binaryDirectory, "program"), "deployment rollback " + deploymentID, "deployment pause " + deploymentID,
		"deployment resume " + deploymentID, "deployment migrate " + deploymentID,
		"token revoke --subject admin",
	} {
		requireWithToken(inspectPath, false, "does not allow", commandLine)
		requireWithToken(backupPath, false, "does not allow", commandLine)
	}
	// Commands such as "restore resume" and "deployment remove" call these only if their preconditions hold.
	for _, procedure := range []string{
		reprisev1connect.RestoreServiceUpdateRestoreProcedure, reprisev1connect.UpgradeServiceAdvanceUpgradeProcedure,
		reprisev1connect.GroupInspectionServiceReadExportProcedure, reprisev1connect.AdminServiceChangeDeploymentProcedure,
	} {
		h.requireAnswer(platform.NodeID{}, inspectToken, procedure, "{}", http.StatusForbidden, "requires the scope administer")
	}
	for commandLine, expectedText := range map[string]string{
		"cluster status --wait": "leader", "cluster upgrade": "0/0", "deployment list": "settle", "tx describe c-1": "proofs", "tx list": "c-1",
		"tx get c-1": "open", "tx wait deposit-shipper-0": "committed", "tx read --counter accounts shipper-0": "7000", "tx requests": "",
		"counter reserved accounts": "5000", "counter export accounts": "shipper-7", "message list": "proof-2", "restore unconfirmed": "",
		"export deposit-shipper-0": "deposit-shipper-0", "restore requests": "", "token revocations": "",
	} {
		requireWithToken(inspectPath, true, expectedText, commandLine)
	}
	for _, commandLine := range []string{"cluster status", "tx list", "tx get c-1", "counter export"} {
		requireWithToken(backupPath, false, "does not allow", commandLine)
	}
	requireWithToken(inspectPath, false, "was not restored from a backup", "restore status")
	requireWithToken(inspectPath, false, "requires the scope backup", "backup create "+t.TempDir())
	requireWithToken(backupPath, true, "Created", "backup create "+t.TempDir())

	var totalAmount int64
	h.requireNoError(inspector.ExportCounters(h.ctx, "accounts", func(batch *reprisev1.CounterBatch) error {
		for _, value := range batch.Values {
			totalAmount += value.Amount
		}
		return nil
	}))
	if totalAmount != accountCount*depositAmount {
		t.Errorf("the exported total is %d, expected %d", totalAmount, accountCount*depositAmount)
	}
}
