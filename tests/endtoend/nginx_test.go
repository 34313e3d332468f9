package endtoend

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/nginxtest"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The clients trust only the certificate of nginx, so they can use no address of the topology.
func TestOneAddressIsEnoughBehindNginx(t *testing.T) {
	t.Parallel()
	nginxtest.FindExecutable(t)
	bank := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(bank.Close)
	h := newHarness(t)
	h.cluster = startNodes(h.ctx, t, localcluster.Config{
		Binary: filepath.Join(binaryDirectory, "reprise"), Directory: t.TempDir(), GroupCount: 2, Secure: true,
		Endpoints: map[string]topology.Endpoint{"fuel-price": {URL: bank.URL, ReadOnly: new(false)}},
	})
	proxy := nginxtest.StartProxy(t, h.cluster.GetClientAddresses(), true)
	adminToken, adminPath := h.createToken("operator", "--scope=administer")
	inspectToken, inspectPath := h.createToken("support", "--scope=inspect")
	_, backupPath := h.createToken("backup-job", "--scope=backup")
	runCommand := func(tokenPath string, expectsSuccess bool, expectedText, commandLine string) string {
		t.Helper()
		return requireCommand(t, expectsSuccess, expectedText,
			append(strings.Fields(commandLine), "--address", proxy.URL, "--ca", proxy.CAFile, "--token-file", tokenPath)...)
	}
	runCommand(adminPath, true, "", "deploy "+filepath.Join(binaryDirectory, "program"))
	h.connectClient([]string{proxy.URL}, client.WithCAFile(proxy.CAFile), client.WithToken(adminToken))
	for index := range 8 {
		h.depositFunds(fmt.Sprint("shipper-", index), 7000)
	}
	h.startTransaction("c-1", "settle", settlement.Contract{Shipper: "shipper-0", Carrier: "carrier", Lane: "CNSHA-NLRTM", Base: 1000, Escrow: 5000})
	h.startTransaction("payout", "request-payout", payment{From: "shipper-1", Amount: 5})
	h.waitUntil("the payout is unresolved", func() bool { return strings.Contains(runCommand(inspectPath, true, "", "tx requests"), "payout") })
	runCommand(inspectPath, false, "does not allow", `tx resolve payout --reply {"price":1}`)
	runCommand(adminPath, true, "Resolved 1 of 1", `tx resolve payout --reply {"price":1}`)
	h.requireOutcome("payout", "")

	for commandLine, expectedText := range map[string]string{
		"cluster status --wait": "leader", "cluster upgrade": "is active", "deployment list": "settle", "tx describe c-1": "proofs", "tx list": "c-1",
		"tx wait payout": "committed", "tx read --counter accounts shipper-7": "7000", "counter reserved accounts": "5000",
		"counter export accounts": "shipper-7", "message list": "", "restore unconfirmed": "", "export deposit-shipper-0": "deposit-shipper-0",
		"restore requests": "", "token revocations": "",
	} {
		runCommand(inspectPath, true, expectedText, commandLine)
	}
	for _, version := range h.client.ListNodeVersions(h.ctx) {
		if version.Failure != "" {
			t.Errorf("a node has not returned its version: %s", version.Failure)
		}
	}
	runCommand(adminPath, true, "shipper-7", "counter export accounts")
	runCommand(inspectPath, false, "requires the scope backup", "backup create "+t.TempDir())
	backupDirectory := t.TempDir()
	runCommand(backupPath, true, "Created", "backup create "+backupDirectory)
	requireCommand(t, true, "Verified", "backup", "verify", backupDirectory)

	// A buffered stream would need more heartbeats to fill the buffer than this timeout allows.
	streamContext, cancel := context.WithTimeout(h.ctx, 20*time.Second)
	defer cancel()
	errReceived := errors.New("the outcome has arrived")
	err := h.client.WatchOutcomes(streamContext, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
		if slices.ContainsFunc(batch.Transactions, func(outcome client.Transaction) bool { return outcome.ID == "payout" }) {
			return errReceived
		}
		return nil
	})
	if !errors.Is(err, errReceived) {
		t.Errorf("the stream has ended with %v before the payout's outcome", err)
	}

	t.Run("console", func(t *testing.T) {
		keyHash := sha256.Sum256(proxy.Certificate.RawSubjectPublicKeyInfo)
		b := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
		runAction(b, chromedp.Navigate(proxy.URL+"/console/"+buildTransactionLink("c-1")))
		b.waitForTexts("#sign-in", "Sign in")
		b.evaluateScript(fmt.Sprintf("document.querySelector('#token').value = %q", inspectToken))
		b.typeText("#token", "\r")
		b.waitForTexts("main", "c-1", "proofs")
	})
	h.checkAuthorizationOfRelayedCalls(inspectToken)
	runCommand(adminPath, true, "", "token revoke --subject support")
	h.requireAnswer(platform.NodeID{}, inspectToken, "/nodes/1/2"+servicePath+"Lookup", `{"ids":["c-1"]}`, http.StatusUnauthorized, "revoked")
	_, renewedPath := h.createToken("support", "--scope=inspect", "--address", proxy.URL, "--ca", proxy.CAFile)
	runCommand(renewedPath, true, "c-1", "tx list")
}

func (h *harness) checkAuthorizationOfRelayedCalls(inspectToken string) {
	const statusPath, upgradePath = reprisev1connect.AdminServiceGetNodeStatusProcedure, reprisev1connect.UpgradeServiceAdvanceUpgradeProcedure
	var first platform.NodeID
	for _, prefix := range []string{"/nodes/1/2", "/hops/1/2", "/hops/0/3/hops/1/2"} {
		h.requireAnswer(first, inspectToken, prefix+statusPath, "{}", http.StatusOK, `"slot":2`)
		h.requireAnswer(first, "", prefix+statusPath, "{}", http.StatusUnauthorized, "requires a token")
	}
	for _, prefix := range []string{"/nodes/0/0", "/hops/0/0", "/nodes/1/2", "/hops/0/3/hops/1/2"} {
		h.requireAnswer(first, inspectToken, prefix+upgradePath, "{}", http.StatusForbidden, "requires the scope administer")
	}
	for _, prefix := range []string{"/nodes/2/0", "/nodes/0/5", "/nodes/x", "/nodes/1/1/nodes/1/2", "/hops/0/1/hops/0/2/hops/0/3"} {
		h.requireAnswer(first, inspectToken, prefix+statusPath, "{}", http.StatusBadRequest, "GROUP/SLOT")
	}
}
