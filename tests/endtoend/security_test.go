package endtoend

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	readPath     = reprisev1connect.RepriseServiceReadProcedure
	readOwnKey   = `{"keys":[{"counter":"accounts","key":"carrier-7"}]}`
	ownKeyScope  = "--scope=read:counter=accounts,key=carrier-7"
	servicePath  = "/" + reprisev1connect.RepriseServiceName + "/"
	adminPath    = "/" + reprisev1connect.AdminServiceName + "/"
	registryPath = "/" + reprisev1connect.RegistryServiceName + "/"
)

// createToken runs `reprise token create`, and returns the token and its file.
func (h *harness) createToken(subject string, arguments ...string) (text, path string) {
	h.Helper()
	path = filepath.Join(h.TempDir(), "token")
	requireCommand(h.T, true, "expires at", append([]string{"token", "create", subject, "--credentials", h.cluster.GetCredentialsDirectory(), "-o", path}, arguments...)...)
	content, err := os.ReadFile(path)
	h.requireNoError(err)
	return strings.TrimSpace(string(content)), path
}

func (h *harness) connectWithToken(token string) *client.Client {
	h.Helper()
	connected, err := client.New(h.ctx, h.cluster.GetClientAddresses(), client.WithCAFile(h.cluster.GetCredentials().CAFile), client.WithToken(token))
	h.requireNoError(err)
	h.Cleanup(func() { _ = connected.Close() })
	return connected
}

// newBrowserClient verifies the host of each URL, as curl and browsers do.
func (h *harness) newBrowserClient() *http.Client {
	config, err := h.cluster.GetCredentials().LoadTLSConfig()
	h.requireNoError(err)
	if config != nil {
		config.ServerName = ""
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
}

// callWithToken sends GET if body is empty. headers holds names and values. A failed request has the status 0.
func (h *harness) callWithToken(node platform.NodeID, token, path, body string, headers ...string) (int, string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(h.ctx, method, h.cluster.GetBaseURL(node)+path, strings.NewReader(body))
	h.requireNoError(err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := h.newBrowserClient().Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body) // A truncated answer fails the caller's comparison.
	return response.StatusCode, string(answer)
}

func (h *harness) requireAnswer(node platform.NodeID, token, path, body string, expectedStatus int, expectedText string, headers ...string) {
	h.Helper()
	if status, answer := h.callWithToken(node, token, path, body, headers...); status != expectedStatus || !strings.Contains(answer, expectedText) {
		h.Fatalf("node %v, %s %s: %d %s, expected %d and %q", node, path, body, status, answer, expectedStatus, expectedText)
	}
}

func (h *harness) requireErrorCode(err error, expected client.Code, expectedText string) {
	h.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		h.Fatalf("error = %v, expected %s and %q", err, expected, expectedText)
	}
}

func TestCarrierTokenIsConfinedOnEveryNode(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{
		GroupCount: 2, Secure: true, NodeArguments: []string{"--enable-profiling"},
		Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: startQuoteFeed(t)},
	})
	h.depositFunds("shipper", 100_000)
	for _, carrier := range []string{"carrier-7", "carrier-8"} {
		h.startTransaction(carrier+"/c", "settle", settlement.Contract{Shipper: "shipper", Carrier: carrier, Lane: "CNSHA-NLRTM", Base: 1000, Escrow: 5000})
	}
	token, _ := h.createToken("carrier-7", "--scope=send:sender=carrier-7", "--scope=read:id=carrier-7/*", ownKeyScope)
	metricsToken, _ := h.createToken("prometheus", "--scope=metrics")
	const otherProof = `{"id":"p","name":"proofs","key":"carrier-8/c","sender":"carrier-8"}`
	for _, node := range h.cluster.GetTopology().ListNodeIDs() {
		for _, denied := range [][2]string{
			{servicePath + "Send", otherProof},
			{servicePath + "Send", `{"id":"p","name":"proofs","key":"carrier-8/c"}`},
			{servicePath + "Publish", `{"id":"a","name":"arrivals","key":["carrier-8","v"],"sender":"carrier-8"}`},
			{servicePath + "Start", `{"id":"d","program":"deposit","input":{"account":"carrier-7","amount":1}}`},
			{servicePath + "Cancel", `{"id":"carrier-8/c"}`},
			{servicePath + "Terminate", `{"id":"carrier-7/c"}`},
			{servicePath + "Wait", `{"id":"carrier-8/c"}`},
			{servicePath + "Lookup", `{"ids":["carrier-7/c","carrier-8/c"]}`},
			{servicePath + "Lookup", `{"ids":["carrier-7/c"],"include_audit":true}`},
			{readPath, `{"keys":[{"counter":"accounts","key":"carrier-7"},{"counter":"accounts","key":"carrier-70"}]}`},
			{readPath, `{"keys":[{"map":"accounts","key":"carrier-7"}]}`},
			{adminPath + "Deploy", `{"executable":"AAAA"}`},
			{adminPath + "ListDeployments", "{}"},
			{registryPath + "ExchangeEntries", "{}"},
			{"/debug/partition", "{}"}, {"/debug/pprof/", ""}, {"/metrics", ""},
		} {
			h.requireAnswer(node, token, denied[0], denied[1], http.StatusForbidden, "does not allow")
		}
		// The same message ID under the carrier's own name neither wakes the contract nor displaces the real proof.
		h.requireAnswer(node, token, servicePath+"Submit", `{"sends":[`+otherProof+`,{"id":"p","name":"proofs","key":"carrier-8/c","sender":"carrier-7"}]}`,
			http.StatusOK, `"code":"permission_denied"`)
		h.requireAnswer(node, token, servicePath+"Lookup", `{"ids":["carrier-7/c"]}`, http.StatusOK, `"open"`)
		h.requireAnswer(node, token, adminPath+"GetNodeStatus", "{}", http.StatusOK, `"applied_index":0`)
		h.requireAnswer(node, "", readPath, readOwnKey, http.StatusUnauthorized, "requires a token")
		h.requireAnswer(node, "", "/metrics", "", http.StatusUnauthorized, "requires a token")
		h.requireAnswer(node, metricsToken, "/metrics", "", http.StatusOK, "reprise_")
		h.requireAnswer(node, metricsToken, readPath, readOwnKey, http.StatusForbidden, "does not allow")
	}
	carrier := h.connectWithToken(token)
	h.requireErrorCode(carrier.WatchOutcomes(h.ctx, client.WatchOptions{}, func(client.OutcomeBatch) error { return nil }), client.ErrPermissionDenied, "streaming")
	_, err := carrier.Deploy(h.ctx, make([]byte, 16<<20))
	h.requireErrorCode(err, client.ErrPermissionDenied, "administer")
	_, err = carrier.Send(h.ctx, client.Message{ID: "p", Name: "proofs", Key: []string{"carrier-8/c"}, Sender: "carrier-8"})
	h.requireErrorCode(err, client.ErrPermissionDenied, `sender "carrier-8"`)

	_, err = carrier.Send(h.ctx, client.Message{ID: "p", Name: "proofs", Key: []string{"carrier-7/c"}, Sender: "carrier-7"})
	h.requireNoError(err)
	_, err = carrier.Wait(h.ctx, "carrier-7/c")
	h.requireNoError(err)
	h.requireBalances([]string{"carrier-7", "carrier-8"}, 1000, 0)
	gatewayToken, _ := h.createToken("gateway", "--scope=send:sender=*")
	h.requireAnswer(platform.NodeID{}, gatewayToken, servicePath+"Send", otherProof, http.StatusOK, `"duplicate":false`)
	h.requireOutcome("carrier-8/c", "")

	ctx, call := connect.NewClientContext(h.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	snapshot, err := reprisev1connect.NewRepriseServiceClient(h.newBrowserClient(), h.cluster.GetBaseURL(platform.NodeID{}), connect.WithGRPC()).
		Read(ctx, &reprisev1.ReadRequest{Keys: []*reprisev1.ReadKey{{Counter: "accounts", Key: "carrier-7"}}})
	if err != nil || snapshot.Values[0].Amount != 1000 {
		t.Fatalf("gRPC read = %v, %v; expected 1000", snapshot, err)
	}
}

func TestRevocationEndsCallsAndReachesANodeWithAnEmptyDisk(t *testing.T) {
	h := startCluster(t, localcluster.Config{GroupCount: 2, Secure: true})
	h.depositFunds("shipper", 5000)
	h.startTransaction("c", "settle", settlement.Contract{Shipper: "shipper", Carrier: "carrier-7", Lane: "CNSHA-NLRTM", Base: 1, Escrow: 5000})
	t.Setenv(credentials.AddressVariable, strings.Join(h.cluster.GetClientAddresses(), ","))
	t.Setenv(credentials.CAVariable, h.cluster.GetCredentials().CAFile)
	t.Setenv(credentials.TokenFileVariable, filepath.Join(h.cluster.GetCredentialsDirectory(), credentials.AdministratorTokenFileName))
	token, tokenPath := h.createToken("auditor", "--scope=read")
	subjectToken, _ := h.createToken("carrier-7", ownKeyScope)
	auditor := h.connectWithToken(token)
	results, established := make(chan error, 2), make(chan struct{})
	go func() {
		_, err := auditor.Wait(h.ctx, "c")
		results <- err
	}()
	go func() {
		results <- auditor.WatchOutcomes(h.ctx, client.WatchOptions{OnEstablished: func() { close(established) }}, func(client.OutcomeBatch) error { return nil })
	}()
	select {
	case <-established:
	case err := <-results:
		t.Fatalf("a call ended before the revocation: %v", err)
	}

	erased, paused := platform.NodeID{Group: 1, Slot: 0}, platform.NodeID{Group: 1, Slot: 1}
	h.requireNoError(errors.Join(h.cluster.Kill(erased), h.cluster.Erase(erased), h.cluster.Pause(paused)))
	if output := requireCommand(t, true, "1/0, 1/1", "token", "revoke", tokenPath, "--subject=carrier-7"); !strings.Contains(output, `["carrier-7"] were not checked`) {
		t.Errorf("the output does not say that subjects are not checked:\n%s", output)
	}
	for range 2 {
		h.requireErrorCode(<-results, client.ErrUnauthenticated, "is revoked")
	}
	laterToken, _ := h.createToken("carrier-7", ownKeyScope)
	// Each answer of a node, from its first, must be a refusal.
	requireRevoked := func() {
		for _, node := range h.cluster.GetTopology().ListNodeIDs() {
			h.waitUntil(fmt.Sprintf("node %v refuses the token", node), func() bool {
				status, answer := h.callWithToken(node, token, readPath, readOwnKey)
				if status != 0 && status != http.StatusUnauthorized && !strings.Contains(answer, "may not know every revoked token") {
					t.Fatalf("node %v answered a revoked token with %d %s", node, status, answer)
				}
				return status == http.StatusUnauthorized
			})
			h.requireAnswer(node, subjectToken, readPath, readOwnKey, http.StatusUnauthorized, "is revoked")
			h.requireAnswer(node, laterToken, servicePath+"GetTopology", "{}", http.StatusOK, "cluster_id")
		}
	}
	h.requireNoError(errors.Join(h.cluster.Resume(paused), h.cluster.Restart(erased)))
	requireRevoked()

	// A power cut also loses the runtime directories.
	for _, node := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(errors.Join(h.cluster.Kill(node), os.RemoveAll(h.cluster.GetPaths(node).RuntimeDirectory)))
	}
	for _, node := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Restart(node))
	}
	requireRevoked()
	requireCommand(t, true, `subject  "carrier-7"`, "token", "revocations")
	requireCommand(t, true, `"auditor"`, "token", "inspect", tokenPath)

	// An operator who revokes their own subject needs only the credentials directory for a new token.
	columns := strings.Fields(requireCommand(t, true, "GENERATION", "token", "revoke", "--subject", credentials.AdministratorSubject))
	generation := columns[len(columns)-1]
	requireCommand(t, false, "--generation "+generation, "token", "revocations")
	for _, flag := range []string{"--generation=" + generation, "--address=" + h.cluster.GetClientAddresses()[0]} {
		_, administratorPath := h.createToken(credentials.AdministratorSubject, "--scope=administer", flag)
		requireCommand(t, true, `subject  "admin"`, "token", "revocations", "--token-file", administratorPath)
	}
}

func TestThreeRestartedNodesAcceptTokensUntilTheyExpire(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	token, _ := h.createToken("carrier-7", ownKeyScope)
	nodes := h.cluster.GetTopology().ListNodeIDs()
	for _, node := range nodes {
		h.requireAnswer(node, token, readPath, readOwnKey, http.StatusOK, "amount")
	}
	for _, node := range nodes {
		h.requireNoError(h.cluster.Kill(node))
	}
	// A node without a majority may have missed a revocation. It serves only what a diagnosis needs.
	h.requireNoError(h.cluster.Restart(nodes[0]))
	h.waitUntil("the node serves its report", func() bool {
		status, _ := h.callWithToken(nodes[0], h.cluster.GetCredentials().Token, reprisev1connect.MonitoringServiceGetNodeReportProcedure, "{}")
		return status == http.StatusOK
	})
	h.requireAnswer(nodes[0], token, reprisev1connect.MonitoringServiceGetNodeReportProcedure, "{}", http.StatusForbidden, "scope inspect")
	h.requireAnswer(nodes[0], "", "/livez", "", http.StatusOK, "ok")
	h.requireAnswer(nodes[0], token, readPath, readOwnKey, http.StatusServiceUnavailable, "may not know every revoked token")
	for _, node := range nodes[1:platform.Majority] {
		h.requireNoError(h.cluster.Restart(node))
	}
	h.depositFunds("shipper", 1)
	shortToken, _ := h.createToken("auditor", "--scope=read", "--lifetime=3s")
	auditor, err := client.New(h.ctx, h.cluster.GetClientAddresses()[:platform.Majority], client.WithCAFile(h.cluster.GetCredentials().CAFile), client.WithToken(shortToken))
	if err == nil {
		defer auditor.Close()
		err = auditor.WatchOutcomes(h.ctx, client.WatchOptions{}, func(client.OutcomeBatch) error { return nil })
	}
	h.requireErrorCode(err, client.ErrUnauthenticated, "expired")
}

func TestWrongCredentialsAreRefusedAndCertificatesAreRenewed(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	node, directory, topologyFlag := platform.NodeID{}, h.cluster.GetCredentialsDirectory(), "--topology="+h.cluster.GetTopologyPath()
	address, adminToken := h.cluster.GetClientAddresses()[0], h.cluster.GetCredentials().Token
	other := filepath.Join(t.TempDir(), "other")
	requireCommand(t, true, "5 node certificates", "credentials", "create", topologyFlag, "--credentials", other)
	requireCommand(t, false, "never overwritten", "credentials", "create", topologyFlag, "--credentials", other)
	list := []string{"deployment", "list", "--address=" + address}
	ownCA, otherCA, otherToken := "--ca="+filepath.Join(directory, "ca.crt"), "--ca="+filepath.Join(other, "ca.crt"), "--token-file="+filepath.Join(other, "admin.token")
	requireCommand(t, true, "settle", append(list, ownCA, "--token="+adminToken)...)
	requireCommand(t, false, "the node serves TLS", list...)
	requireCommand(t, false, "must not be sent unencrypted", append(list, otherToken)...)
	requireCommand(t, false, "requires a token", append(list, ownCA)...)
	requireCommand(t, false, "not signed with this cluster's key", append(list, ownCA, otherToken)...)
	requireCommand(t, false, "unknown authority", append(list, otherCA, otherToken)...)
	requireCommand(t, false, "belongs to node 0/1, expected 0/0", "node", topologyFlag, "--group=0", "--slot=0", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(),
		"--credentials", credentials.GetNodeDirectory(directory, platform.NodeID{Slot: 1}))

	// Neither port takes a node of another authority, or a caller without a certificate, for a node.
	foreign, err := credentials.LoadNode(credentials.GetNodeDirectory(other, node), h.cluster.GetTopology().ClusterID, node)
	h.requireNoError(err)
	withCertificate, withoutCertificate := foreign.NewMutualTLSConfig(), foreign.NewMutualTLSConfig()
	withCertificate.VerifyConnection, withoutCertificate.VerifyConnection, withoutCertificate.GetClientCertificate = nil, nil, nil
	for _, target := range []string{address, h.cluster.GetTopology().GetNode(node).Peer} {
		for _, config := range []*tls.Config{withCertificate, withoutCertificate} {
			connection, err := tls.Dial("tcp", target, config)
			if err == nil {
				_, err = connection.Read(make([]byte, 1))
				connection.Close()
			}
			if !strings.Contains(fmt.Sprint(err), "remote error: tls:") {
				t.Fatalf("%s: error = %v, expected a TLS alert", target, err)
			}
		}
	}

	for _, step := range []struct {
		lifetime     string
		expectsAlarm bool
	}{{"10d", true}, {"365d", false}} {
		requireCommand(t, true, "Renewed", "credentials", "renew", "0/0", topologyFlag, "--credentials", directory, "--lifetime", step.lifetime)
		h.waitUntil("the node uses the new certificate", func() bool {
			status, answer := h.callWithToken(node, adminToken, adminPath+"GetNodeStatus", "{}")
			return status == http.StatusOK && strings.Contains(answer, "reprise credentials renew") == step.expectsAlarm
		})
		metricsToken, _ := h.createToken("prometheus", "--scope=metrics")
		h.requireAnswer(node, metricsToken, adminPath+"GetNodeStatus", "{}", http.StatusOK, `"alarms":[]`)
	}
	h.depositFunds("shipper", 1)
}

func TestWebPageCannotDriveALoopbackNode(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{NodeArguments: []string{"--enable-profiling"}})
	const start = `{"id":"d","program":"deposit","input":{"account":"page","amount":1}}`
	node := platform.NodeID{}
	for _, route := range [][2]string{{servicePath + "Start", start}, {"/debug/partition", "{}"}, {"/debug/pprof/", ""}} {
		// After DNS rebinding a page is same-origin.
		h.requireAnswer(node, "", route[0], route[1], http.StatusForbidden, "header Host", "Host", "page.example", "Sec-Fetch-Site", "same-origin")
		if route[1] != "" {
			h.requireAnswer(node, "", route[0], route[1], http.StatusForbidden, "cross-origin", "Origin", "http://page.example", "Content-Type", "text/plain")
			h.requireAnswer(node, "", route[0], route[1], http.StatusForbidden, "cross-origin", "Sec-Fetch-Site", "same-site")
		}
	}
	h.requireAnswer(node, "", servicePath+"Lookup", `{"ids":["d"]}`, http.StatusOK, "not_found", "Sec-Fetch-Site", "same-origin")
	h.requireAnswer(node, "", servicePath+"start", start, http.StatusNotImplemented, "its methods are Start, Send")
	h.requireAnswer(node, "", "/Start", start, http.StatusNotImplemented, servicePath+"Start")

	// The registry does not depend on credentials.
	_, err := h.client.PutRegistryEntries(h.ctx, &reprisev1.RegistryEntry{Name: "test/a", Value: "b"})
	h.requireNoError(err)
	h.requireAnswer(platform.NodeID{Slot: 4}, "", registryPath+"ListEntries", `{"prefix":"test/"}`, http.StatusOK, `"value":"b"`)

	directory := filepath.Join(t.TempDir(), "credentials")
	h.requireNoError(credentials.Create(directory, h.cluster.GetTopology(), credentials.NodeOptions{}))
	_, err = client.New(h.ctx, h.cluster.GetClientAddresses(), client.WithCAFile(filepath.Join(directory, credentials.CAFileName)))
	h.requireErrorCode(err, client.ErrUnauthenticated, "does not serve TLS")
}
