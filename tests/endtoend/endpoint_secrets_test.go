package endtoend

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestEndpointSecretsAreInNoFileLogOrAnswer(t *testing.T) {
	t.Parallel()
	const inline, query, file, variable = "inline-4f1b9c27d0e8a365", "query-93c1e7a0b5d2f846", "file-7d20c4e9a1f6b358", "variable-c58e2b07f3a9"
	// The service quotes the request in an error, in a successful reply, and in a malformed one.
	service := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		quoted := fmt.Sprint("quoted request: ", request.URL, request.Header)
		switch {
		case request.Header.Get("Authorization") != "Bearer "+file || request.Header.Get("X-Tenant") != variable:
			t.Errorf("the request lacks a header: %s", quoted)
		case bytes.Contains(body, []byte("refused")):
			http.Error(response, quoted, http.StatusForbidden)
		case bytes.Contains(body, []byte("echoed")):
			fmt.Fprintf(response, `{"price":1,"request":%q}`, quoted)
		case bytes.Contains(body, []byte("malformed")):
			connection, _, _ := http.NewResponseController(response).Hijack()
			fmt.Fprintf(connection, "%s\r\n\r\n", quoted)
			connection.Close()
		default:
			fmt.Fprint(response, `{"price":1}`)
		}
	}))
	defer service.Close()
	secretPath := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secretPath, []byte("\ufeffBearer "+file+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	h := startCluster(t, localcluster.Config{
		Environment: []string{"FEED_TENANT=" + variable}, NodeArguments: []string{"--log-level=debug"},
		Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: {
			URL: service.URL + "/quote?api_key=" + query, Headers: map[string]string{"X-Api-Key": inline},
			HeaderFiles: map[string]string{"Authorization": secretPath}, HeaderVariables: map[string]string{"X-Tenant": "FEED_TENANT"},
		}},
	})
	h.depositFunds("shipper", 100_000)
	startContract := func(id string) {
		h.startTransaction(id, "settle", settlement.Contract{Shipper: "shipper", Carrier: "carrier", Lane: "CNSHA-NLRTM", Base: 1, Escrow: 5000, QuoteTimeoutMillis: 600_000})
		_, err := h.client.Send(h.ctx, client.Message{ID: "p", Name: "proofs", Key: []string{id}, Sender: "carrier"})
		h.requireNoError(err)
	}
	for id, expectedCode := range map[string]string{"good": "", "refused": "quote_failed", "echoed": "quote_failed", "malformed": "quote_failed"} {
		startContract(id)
		h.requireOutcome(id, expectedCode)
	}
	service.Close()
	startContract("unreachable")

	nodes := h.cluster.GetTopology().ListNodeIDs()
	h.waitUntil("the unreachable endpoint is logged", func() (isLogged bool) {
		for _, node := range nodes {
			log, _ := os.ReadFile(h.cluster.GetPaths(node).LogFile)
			isLogged = isLogged || bytes.Contains(log, []byte("endpoint is unreachable"))
		}
		return isLogged
	})
	transactions, err := h.client.LookupWithAudit(h.ctx, "good", "refused", "echoed", "malformed", "unreachable")
	h.requireNoError(err)
	contents := map[string]string{}
	for _, transaction := range transactions {
		contents[transaction.ID] = transaction.ErrorMessage + string(transaction.Audit.GetRecord())
	}
	if !strings.Contains(contents["refused"], "api_key=****") {
		t.Fatalf("the record is %q, expected the masked error reply", contents["refused"])
	}
	for _, node := range nodes {
		_, contents["status of "+node.String()] = h.callWithToken(node, "", adminPath+"GetNodeStatus", "{}")
		_, contents["metrics of "+node.String()] = h.callWithToken(node, "", "/metrics", "")
	}
	h.cluster.Stop()
	hasRecordOnDisk := false
	for _, node := range nodes {
		h.requireNoError(filepath.WalkDir(filepath.Dir(h.cluster.GetPaths(node).DataDirectory), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			hasRecordOnDisk = hasRecordOnDisk || bytes.Contains(content, []byte("quoted request"))
			contents[path] = string(bytes.TrimRight(content, "\x00"))
			return err
		}))
	}
	if !hasRecordOnDisk {
		t.Fatal("no file holds the recorded error reply, so the search proves nothing")
	}
	for name, content := range contents {
		for _, secret := range []string{inline, query, file, variable} {
			if strings.Contains(content, secret) {
				t.Errorf("%s contains %s", name, secret)
			}
		}
	}
}
