package endtoend

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

func buildTransactionLink(id string) string { return "#/transaction?id=" + url.QueryEscape(id) }

func TestConsoleShowsTransactions(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	failingFeed := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(failingFeed.Close)
	endpoint := startQuoteFeed(t)
	endpoint.URL = failingFeed.URL
	h := startInspectedCluster(t, localcluster.Config{Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: endpoint}})
	baseURL := h.cluster.GetBaseURL(platform.NodeID{})
	runAction(b, chromedp.Navigate(baseURL+"/console/#/transactions"))
	b.waitForTexts("main", "No transaction matches.")

	// A link must lead to exactly the ID that it shows, also after a reload.
	const markup = `<img src=x onerror="console.error(1)"></td><script>'&amp;`
	for id, expectedText := range map[string]string{markup: markup, "a/../b #c?d=%41+&e": "a/../b #c?d=%41+&e", "x\x00\n\x1b\u202eשלום": `x\u0000\u000a\u001b\u202eשלום`} {
		h.startTransactionWithDeadline(id, "sleep", struct{}{})
		b.openLink("#/transactions?id_prefix=" + url.QueryEscape(id[:1]))
		b.waitForTexts("td .name", expectedText)
		b.clickElement("td a")
		b.waitForTexts("h1 .name", expectedText)
		runAction(b, chromedp.Reload())
		b.waitForTexts(".timeline", "program sleep starts")
		b.waitForCount("main img, main script", 0)
		b.evaluateScript("history.back()")
		b.waitForTexts("td .name", expectedText)
	}

	// The keyboard reaches a transaction. Its integers exceed the exact range of a JavaScript number.
	h.depositFunds("acme", 1<<53+1)
	// chromedp.KeyEvent would type the slash although the page cancels its keydown event.
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: input.DispatchKeyEventTypeKeyDown, Key: "/", Text: "/"})
	h.requireNoError(err)
	runAction(b, chromedp.KeyEvent("deposit-acme\r"))
	b.waitForTexts("pre", `"amount": 9007199254740993`)
	b.waitForTexts("li", "9007199254740993", "the transaction commits")
	b.waitForTexts("td", "Slot 4", "attested")

	h.startTransactionWithDeadline("waiter", "await", "key")
	signal := client.Message{ID: "signal-1", Name: "signals", Key: []string{"key"}, Sender: markup, Payload: int64(math.MinInt64), Attributes: map[string]string{"color": "green"}}
	_, err = h.client.Send(h.ctx, signal)
	h.requireNoError(err)
	b.openLink(buildTransactionLink("waiter"))
	b.waitForTexts(".message", "signal-1", markup, "-9223372036854775808", `expected "trusted"`)
	b.waitForCount(".timeline .scheduled", 2)
	b.checkLayout("waiting")
	// An open transaction's page follows it to its outcome.
	signal.ID, signal.Sender, signal.Payload = "signal-2", "trusted", int64(math.MaxInt64)
	_, err = h.client.Send(h.ctx, signal)
	h.requireNoError(err)
	b.waitForTexts("dd", "committed")
	b.waitForTexts("[data-kind=choice]", "choice: now", "choice: select", "9223372036854775807")
	b.waitForCount("[data-kind=choice] time", 2)
	b.checkLayout("committed")

	h.startTransactionWithDeadline("c-1", settlement.SettleProgram, settlement.Contract{Shipper: "acme", Carrier: "fast", Lane: "a-b", Base: 100, FuelLitres: 1, Escrow: 300})
	_, err = h.client.Send(h.ctx, client.Message{ID: "proof", Name: "proofs", Key: []string{"c-1"}, Sender: "fast", Payload: struct{}{}})
	h.requireNoError(err)
	b.openLink(buildTransactionLink("c-1"))
	b.waitForTexts(".problem", "503")
	b.waitForTexts("td", "a reservation of 300")
	b.checkLayout("fetch")

	h.startTransactionWithDeadline("holder", "lock", "slot")
	h.waitForDescription("holder", "signals")
	h.startTransactionWithDeadline("blocked", "lock", "slot")
	b.openLink(buildTransactionLink("blocked"))
	b.waitForTexts("dd a", "holder")
	h.startTransactionWithDeadline("held", "hold", markup)
	b.openLink(buildTransactionLink("held"))
	b.waitForTexts("pre", markup)
	b.openLink(buildTransactionLink("absent"))
	b.waitForTexts("main", "No transaction has this ID.")
	b.openLink("#/transactions")
	b.waitForTexts("td", "deposit-acme")
	b.checkLayout("search")

	for number := range 60 {
		h.startTransactionWithDeadline(fmt.Sprint("page-", number), "sleep", struct{}{})
	}
	b.typeText("[name=newer_than]", "7d")
	b.typeText("[name=id_prefix]", "page-\r")
	b.waitForCount("tbody tr", 50)
	b.clickElement("[rel=next]")
	b.waitForCount("tbody tr", 10)
	b.waitForTexts("td", "page-50", "page-59")
	b.evaluateScript("history.back()")
	b.waitForCount("tbody tr", 50)
	b.typeText("[name=deployment]", "xyz\r")
	b.waitForTexts(".notice", "hexadecimal digits")

	b.clickElement(`nav [href="#/deployments"]`)
	b.waitForTexts("td", "active", "settle")
	b.checkLayout("deployments")
	b.requireCleanLog(baseURL, "DescribeTransaction: Failed to load resource: the server responded with a status of 404", "status of 400")
}

func TestConsoleShowsActivityAndKilledNodes(t *testing.T) {
	b := startBrowser(t)
	h := startCluster(t, localcluster.Config{})
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	servingNode := h.cluster.GetRunningFollowers(leader)[0]
	baseURL := h.cluster.GetBaseURL(servingNode)
	runAction(b, chromedp.Navigate(baseURL))
	b.waitForTexts("#health", "healthy")
	b.waitForTexts("tr:has(.accent)", h.cluster.GetClientAddresses()[leader.Slot])
	depositCount := 0
	h.waitUntil("the legends show a commit rate and a latency", func() bool {
		depositCount++
		h.depositFunds(fmt.Sprint(depositCount), 1)
		return runAction(b, chromedp.Evaluate[bool](`/Commits [1-9].*p99 \d/s.test(document.querySelector(".plots").textContent)`))
	})

	h.requireNoError(h.cluster.Kill(leader))
	b.waitForTexts("#health", "degraded")
	b.waitForTexts("tr:has(.badge.bad)", h.cluster.GetClientAddresses()[leader.Slot])
	b.waitForTexts(".totals", "4 / 5")
	b.waitForTexts(".problems", "Group")
	b.checkLayout("degraded")

	h.requireNoError(h.cluster.Kill(servingNode))
	b.waitForTexts("#connection", "does not answer", "Other nodes")
	b.checkLayout("unreachable")
	h.requireNoError(h.cluster.Recover())
	b.waitForTexts("#health", "healthy")
	b.waitForCount("#connection *", 0)
	b.requireCleanLog(baseURL, "GetClusterStatus: Failed to load resource: net::")
}

func TestConsoleRequiresTheScopeInspect(t *testing.T) {
	findBrowser(t)
	h := startCluster(t, localcluster.Config{Secure: true})
	h.depositFunds("acme", 5)
	directory, baseURL := h.cluster.GetCredentialsDirectory(), h.cluster.GetBaseURL(platform.NodeID{})
	certificatePath := filepath.Join(credentials.GetNodeDirectory(directory, platform.NodeID{}), "node.pem")
	certificate, err := tls.LoadX509KeyPair(certificatePath, certificatePath)
	h.requireNoError(err)
	keyHash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	b := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	issueToken := func(action token.Action, lifetime time.Duration) string {
		text, _, err := credentials.IssueToken(directory, token.Request{Subject: "operator", Scopes: token.Scopes{{Action: action}}, Lifetime: lifetime})
		h.requireNoError(err)
		return text
	}
	signIn := func(text string) {
		b.waitForTexts("#sign-in", "Sign in")
		b.evaluateScript(fmt.Sprintf("document.querySelector('#token').value = %q", text))
		b.typeText("#token", "\r")
	}

	runAction(b, chromedp.Navigate(baseURL+"/console/"+buildTransactionLink("deposit-acme")))
	signIn("é")
	b.waitForTexts("#sign-in-error", "This is not a token")
	signIn(issueToken(token.Read, time.Hour))
	b.waitForTexts("#sign-in-error", "insufficient", "requires the scope inspect")
	b.checkLayout("sign-in")
	signIn(issueToken(token.Administer, time.Second))
	b.waitForTexts("#sign-in-error", "expired at")
	b.waitForCount("main *", 0)
	// The expiry interrupts a call in progress, with a status that lets a client repeat it with a newer token.
	b.requireCleanLog(baseURL, "status of 401", "status of 403", "status of 503")
	b.mutex.Lock()
	b.requestErrors = nil
	b.mutex.Unlock()

	validToken := issueToken(token.Inspect, time.Hour)
	signIn(" " + validToken + " ")
	b.waitForTexts(".timeline", "the transaction commits")
	b.waitForCondition(fmt.Sprintf(`localStorage.length + sessionStorage.length === 0 && !document.cookie && !document.querySelector("#token").value &&
		!(location.href + document.documentElement.outerHTML).includes(%q)`, validToken))
	b.clickElement("#sign-out")
	b.waitForCount("main *", 0)
	signIn(validToken)
	b.waitForTexts("#health", "healthy")

	_, err = h.client.Start(h.ctx, client.StartRequest{
		ID: "c-1", Program: "settle", Input: settlement.Contract{Shipper: "acme", Carrier: "carrier", Escrow: 1}, Labels: map[string]string{"shipper": "<b>=acme"},
	})
	h.requireNoError(err)
	_, err = h.connectWithToken(issueToken(token.Cancel, time.Hour)).Cancel(h.ctx, "c-1")
	h.requireNoError(err)
	b.openLink("#/transactions")
	b.waitForCount("main tbody tr", 2)
	b.typeText("[name=label]", "shipper=<b>=acme\r")
	b.waitForCount("main tbody tr", 1)
	b.checkLayout("labels")
	b.clickElement("main tbody a")
	b.waitForTexts("main", "shipper=<b>=acme", "Interventions", "canceloperator")
	b.checkLayout("interventions")
	runAction(b, chromedp.Reload())
	b.waitForTexts("#sign-in", "Sign in")
	b.requireCleanLog(baseURL, "status of 401", "status of 403")
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if strings.Contains(strings.Join(b.requestURLs, " "), validToken) {
		t.Error("a request URL contains the token")
	}
}

func TestPageOfAnotherOriginCannotDriveANode(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	h := startCluster(t, localcluster.Config{})
	baseURL := h.cluster.GetBaseURL(platform.NodeID{})
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<!doctype html><title>Another origin</title><body>")
	}))
	t.Cleanup(otherOrigin.Close)
	const id = "from-a-page"
	// The script returns the number of responses that it could read.
	script := fmt.Sprintf(`(async () => {
		const [url, body] = [%q, JSON.stringify({id: %q, program: "deposit", input: {account: "a", amount: 1}})];
		const results = await Promise.allSettled(["cors", "no-cors"].flatMap((mode) => ["application/json", "text/plain"].map((type) =>
			fetch(url, {method: "POST", mode, body, headers: {"Content-Type": type}}))));
		return results.filter((result) => result.value?.ok).length;
	})()`, baseURL+reprisev1connect.RepriseServiceStartProcedure, id)

	runAction(b, chromedp.Navigate(otherOrigin.URL))
	if count := runAction(b, chromedp.Evaluate[int](script, chromedp.EvalAwaitPromise)); count != 0 {
		t.Errorf("another origin read %d responses, expected none", count)
	}
	b.evaluateScript(fmt.Sprintf(`new Promise((onload) => document.body.append(Object.assign(document.createElement("iframe"), {src: %q, onload})))`, baseURL+"/console/"))
	h.waitUntil("the browser reports the refused frame", func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		return strings.Contains(strings.Join(b.pageErrors, " "), "frame-ancestors")
	})
	runAction(b, chromedp.Navigate(baseURL+"/console/"+buildTransactionLink(id)))
	b.waitForTexts("main", "No transaction has this ID.")

	// The same script succeeds on the node's own origin, so the origin was the reason for the refusals.
	if count := runAction(b, chromedp.Evaluate[int](script, chromedp.EvalAwaitPromise)); count == 0 {
		t.Error("the node's own origin read no response")
	}
	h.requireOutcome(id, "")
}
