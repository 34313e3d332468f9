package manual

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	clientsPage = "clients.md"
	proxyToken  = "example-token"
)

// The patterns capture the payout and the balances of the shipper and the carrier.
var (
	curlOutputPattern       = regexp.MustCompile(`(?s)"payout":(\d+).*?"amount":(\d+).*?"amount":(\d+)`)
	typeScriptOutputPattern = regexp.MustCompile(`payout: (\d+)\nshipper-.*: (\d+)\ncarrier-.*: (\d+)\n`)
)

// requireSettlement checks that output shows exactly one deposit and one payout, and returns the payout.
func requireSettlement(t *testing.T, output string, pattern *regexp.Regexp, deposit int64) int64 {
	t.Helper()
	match := pattern.FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("no match of %s in:\n%s", pattern, output)
	}
	payout, err := strconv.ParseInt(match[1], 10, 64)
	testkit.RequireNoError(t, err)
	if payout < 120_000 || payout > 150_000 || match[2] != strconv.FormatInt(deposit-payout, 10) || match[3] != match[1] {
		t.Fatalf("the payout and the balances are %q, expected a payout of 120000 to 150000 out of %d", match[1:], deposit)
	}
	return payout
}

// startUnreliableProxy serves nodeURL over TLS to clients that have proxyToken. It forwards every attempt, but breaks the
// connection in place of the first response to each distinct write, and replaces the second by outcome_unknown.
func startUnreliableProxy(t *testing.T, nodeURL string) (proxyURL, caPath string) {
	var mutex sync.Mutex
	attemptCounts := map[string]int{}
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+proxyToken {
			http.Error(writer, `{"code":"unauthenticated"}`, http.StatusUnauthorized)
			return
		}
		body, _ := io.ReadAll(request.Body) // The node refuses a truncated body.
		response, err := http.Post(nodeURL+request.URL.Path, request.Header.Get("Content-Type"), bytes.NewReader(body))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		attemptCount := 0
		if strings.HasSuffix(request.URL.Path, "/Start") || strings.HasSuffix(request.URL.Path, "/Send") {
			mutex.Lock()
			attemptCounts[string(body)]++
			attemptCount = attemptCounts[string(body)]
			mutex.Unlock()
		}
		switch attemptCount {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			http.Error(writer, `{"code":"unknown"}`, http.StatusInternalServerError)
		default:
			writer.WriteHeader(response.StatusCode)
			_, _ = io.Copy(writer, response.Body) // The client reports a failure.
		}
	}))
	t.Cleanup(proxy.Close)
	caPath = filepath.Join(t.TempDir(), "ca.pem")
	testkit.RequireNoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	return proxy.URL, caPath
}

// startUnfundedContract starts the scripts' contract id with the given escrow, and waits for its abort.
func startUnfundedContract(s *shell, id string, escrow int) {
	s.runScript(fmt.Sprintf(`call Start '{"id":"%[1]s","program":"settle","input":{"shipper":"shipper-%[1]s",
  "carrier":"carrier-%[1]s","lane":"CNSHA-NLRTM","base":90000,"fuel_litres":300,"escrow":%[2]d}}'
call Wait '{"id":"%[1]s"}'
# insufficient_funds`, id, escrow))
}

func TestClientsSettleContracts(t *testing.T) {
	t.Parallel()
	skipWithoutCommands(t, "git", "curl", "npm")
	const curlDeposit, typeScriptDeposit = 500_000, 1<<53 + 1
	const scriptEscrow = 160_000
	s := startShell(t, createRepository(t))
	s.runScript("go install ./cmd/...")
	s.runSections(clientsPage, "Start a cluster")
	requireSettlement(t, s.runSections(clientsPage, "With curl"), curlOutputPattern, curlDeposit)
	requireSettlement(t, s.runSections(clientsPage, "From TypeScript"), typeScriptOutputPattern, typeScriptDeposit)

	proxyURL, caPath := startUnreliableProxy(t, s.runScript(`printf %s "$REPRISE_URL"`))
	for i, script := range []struct {
		command string
		pattern *regexp.Regexp
		deposit int64
	}{
		{"examples/clients/settle.sh", curlOutputPattern, curlDeposit},
		{"node bin/clients/settle.js", typeScriptOutputPattern, typeScriptDeposit},
	} {
		command := fmt.Sprintf("%s retried-%d", script.command, i)
		proxiedCommand := fmt.Sprintf("REPRISE_URL=%s REPRISE_CA='%s' %s", proxyURL, caPath, command)
		s.runScript(proxiedCommand + " || echo failed\n# unauthenticated\n# failed")
		payout := requireSettlement(t, s.runScript("REPRISE_TOKEN="+proxyToken+" "+proxiedCommand), script.pattern, script.deposit)
		if repeatedPayout := requireSettlement(t, s.runScript(command), script.pattern, script.deposit); repeatedPayout != payout {
			t.Errorf("%s: the second run shows the payout %d, expected %d", command, repeatedPayout, payout)
		}

		// The script's start is a duplicate of this one, which has aborted before the script's deposit.
		id := fmt.Sprintf("unfunded-%d", i)
		startUnfundedContract(s, id, scriptEscrow)
		s.runScript(script.command + " " + id + " || echo failed\n# insufficient_funds\n# failed")

		id = fmt.Sprintf("conflicting-%d", i)
		startUnfundedContract(s, id, scriptEscrow+1)
		s.runScript(script.command + " " + id + " || echo failed\n# with another input\n# failed")
		s.runScript(script.command + " || echo failed\n# CONTRACT_ID\n# failed")
	}
	s.runSections(clientsPage, "Stop the cluster")
}
