package endtoend

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// requireCommand runs reprise, and expects its exit status and a text in its output.
func requireCommand(t *testing.T, expectsSuccess bool, expectedText string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "reprise"), arguments...).CombinedOutput()
	if (err == nil) != expectsSuccess || !strings.Contains(string(output), expectedText) {
		t.Fatalf("reprise %q: error %v, expected success %v and %q in:\n%s", arguments, err, expectsSuccess, expectedText, output)
	}
	return string(output)
}

func startQuoteFeed(t testing.TB) topology.Endpoint {
	server, err := feed.NewServer(make([]byte, feed.SeedBytes), feed.Behavior{})
	testkit.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	go func() { _ = server.Serve(ctx, listener) }() // A failure shows as a failed fetch.
	return topology.Endpoint{URL: "http://" + listener.Addr().String() + feed.QuotePath, PublicKeys: []string{server.GetPublicKey()}, Idempotent: true}
}

func TestExportedTransactionVerifiesWithoutTheCluster(t *testing.T) {
	t.Parallel()
	const source = "../../examples/freight"
	endpoint := startQuoteFeed(t)
	directory := t.TempDir()
	executable := filepath.Join(directory, "freight")
	requireCommand(t, true, "", "build", source, "--output", executable)
	c := startProgramCluster(t, executable, localcluster.Config{GroupCount: 2, Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: endpoint}})
	address := "--address=" + c.nodes.GetClientAddresses()[0]

	contract := settlement.Contract{Shipper: "shipper", Carrier: "carrier", Lane: "CNSHA-NLRTM", Base: 1000, FuelLitres: 10, Escrow: 5000}
	c.runTransaction("deposit", "deposit", settlement.Deposit{Account: "shipper", Amount: 10_000}, "")
	c.sendAll(client.Message{ID: "p", Name: "proofs", Key: []string{"committed"}, Sender: "carrier"})
	c.runTransaction("committed", "settle", contract, "")
	c.startAll(client.StartRequest{ID: "cancelled", Program: "settle", Input: contract})
	requireCommand(t, false, "is still open", "export", "cancelled", address)
	requireCommand(t, false, "no transaction has the ID", "export", "absent", address)
	writeAll(c, c.client.CancelAsync, "cancelled")
	c.runTransaction("cancelled", "settle", contract, "cancelled")
	contract.Escrow = 1_000_000
	c.runTransaction("unfunded", "settle", contract, "insufficient_funds")
	ids := []string{"committed", "cancelled", "unfunded"}
	for _, id := range ids {
		requireCommand(t, true, "", "export", id, address, "--output", filepath.Join(directory, id))
	}
	c.nodes.Stop()

	key := "--public-key=fuel-price=" + endpoint.PublicKeys[0]
	for _, id := range ids {
		requireCommand(t, true, "is verified", "verify", filepath.Join(directory, id), "--executable", executable, key)
	}
	file := filepath.Join(directory, "committed")
	otherKey, _, err := ed25519.GenerateKey(nil)
	testkit.RequireNoError(t, err)
	requireCommand(t, false, "no given key signed", "verify", file, "--executable", executable, "--public-key=fuel-price="+base64.StdEncoding.EncodeToString(otherKey))
	requireCommand(t, false, "NAME=BASE64", "verify", file, "--executable", executable, "--public-key", endpoint.PublicKeys[0])
	requireCommand(t, false, "but the transaction ran on", "verify", file, "--executable", filepath.Join(binaryDirectory, "program"), key)
	text, err := os.ReadFile(file)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(file, []byte(strings.Replace(string(text), `"transaction_id": "committed"`, `"transaction_id": "other"`, 1)), 0o600))
	requireCommand(t, false, "replay differs at choice 1", "verify", file, "--executable", executable, key)
}

func TestVetStopsTheBuildOfNondeterministicPrograms(t *testing.T) {
	t.Parallel()
	const faulty, finding = "testdata/program", "testdata/program/main.go:"
	output := filepath.Join(t.TempDir(), "program")
	requireCommand(t, true, "", "vet", "../../examples/...", "testdata/long")
	requireCommand(t, false, "os.Executable does I/O", "vet", faulty)
	requireCommand(t, false, finding, "dev", faulty, "--port=0")
	requireCommand(t, false, "--skip-vet", "build", faulty, "--output", output)
	requireCommand(t, true, "", "build", faulty, "--output", output, "--skip-vet")

	c := startProgramCluster(t, output, localcluster.Config{GroupCount: 1})
	address := "--address=" + c.nodes.GetClientAddresses()[0]
	requireCommand(t, false, finding, "deploy", faulty, address)
	requireCommand(t, true, "misbehave", "deploy", faulty, address, "--skip-vet")
}
