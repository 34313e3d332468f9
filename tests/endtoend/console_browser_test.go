package endtoend

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	browserVariable = "REPRISE_TEST_BROWSER"
	pageTimeout     = time.Minute
)

var screenshotDirectory = flag.String("console-screenshots", "", "write screenshots of the console to this directory")

// findBrowser skips the test if there is no browser, unless browserVariable names one.
func findBrowser(t *testing.T) string {
	t.Helper()
	if name := os.Getenv(browserVariable); name != "" {
		path, err := exec.LookPath(name)
		testkit.RequireNoError(t, err)
		return path
	}
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skipf("the console's tests are skipped: Chromium is not on PATH, and %s is not set", browserVariable)
	return ""
}

// TestBrowserIsInstalled lets `make test` print the reason for a skip.
func TestBrowserIsInstalled(t *testing.T) { findBrowser(t) }

// browser is one tab of a headless Chromium.
type browser struct {
	*testing.T
	ctx context.Context

	mutex sync.Mutex
	// pageErrors holds exceptions, console output and policy violations, but no failed requests.
	pageErrors    []string
	requestErrors []string
	requestURLs   []string
}

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	// chromedp adds --no-sandbox for root only. The resolver rule keeps the browser from contacting any other host.
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], extraOptions, []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(findBrowser(t)), chromedp.DisableGPU, chromedp.WindowSize(1360, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
	})
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	b := &browser{T: t, ctx: ctx}
	testkit.RequireNoError(t, chromedp.Listen(ctx, b.recordEvent))
	return b
}

func (b *browser) recordEvent(event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch event := event.(type) {
	case *network.EventRequestWillBeSent:
		b.requestURLs = append(b.requestURLs, event.Request.URL+event.Request.URLFragment)
	case *runtime.EventExceptionThrown, *runtime.EventConsoleAPICalled:
		text, _ := json.Marshal(event)
		b.pageErrors = append(b.pageErrors, string(text))
	case *log.EventEntryAdded:
		if event.Entry.Source == "network" {
			b.requestErrors = append(b.requestErrors, event.Entry.URL+": "+event.Entry.Text)
		} else if event.Entry.Level != "verbose" {
			b.pageErrors = append(b.pageErrors, event.Entry.Text)
		}
	}
}

// requireCleanLog checks that every request went to baseURL, and that the only errors are failed requests with one of expectedTexts.
func (b *browser) requireCleanLog(baseURL string, expectedTexts ...string) {
	b.Helper()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.pageErrors) > 0 || len(b.requestURLs) == 0 {
		b.Errorf("page errors %q after %d requests, expected no errors and some requests", b.pageErrors, len(b.requestURLs))
	}
	for _, text := range b.requestErrors {
		if !slices.ContainsFunc(expectedTexts, func(expected string) bool { return strings.Contains(text, expected) }) {
			b.Errorf("unexpected failure of %s", text)
		}
	}
	for _, url := range b.requestURLs {
		if !strings.HasPrefix(url, baseURL+"/") {
			b.Errorf("request to %s, expected only %s", url, baseURL)
		}
	}
}

func runAction[Result any](b *browser, action chromedp.Action[Result]) Result {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, pageTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	testkit.RequireNoError(b, err)
	return result
}

func (b *browser) evaluateScript(script string) {
	b.Helper()
	runAction(b, chromedp.Evaluate[chromedp.Void](script, chromedp.EvalAwaitPromise))
}

func (b *browser) waitForCondition(expression string) {
	b.Helper()
	for start := time.Now(); !runAction(b, chromedp.Evaluate[bool]("Boolean("+expression+")")); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > pageTimeout {
			b.mutex.Lock()
			pageErrors := slices.Clone(b.pageErrors)
			b.mutex.Unlock()
			b.Fatalf("timeout while waiting for %s; errors %q; page:\n%s", expression, pageErrors, runAction(b, chromedp.Evaluate[string]("document.body.innerText")))
		}
	}
}

func (b *browser) waitForTexts(selector string, expectedTexts ...string) {
	b.Helper()
	for _, text := range expectedTexts {
		b.waitForCondition(fmt.Sprintf("[...document.querySelectorAll(%q)].some((e) => e.checkVisibility() && e.textContent.includes(%q))", selector, text))
	}
}

func (b *browser) waitForCount(selector string, expectedCount int) {
	b.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expectedCount))
}

func (b *browser) clickElement(selector string) {
	b.Helper()
	runAction(b, chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) typeText(selector, text string) {
	b.Helper()
	runAction(b, chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b *browser) openLink(fragment string) {
	b.Helper()
	b.evaluateScript(fmt.Sprintf("new Promise((resolve) => { addEventListener('hashchange', resolve, {once: true}); location.hash = %q; })", fragment))
}

// checkLayout checks that the page does not overflow at several widths, and takes the screenshots.
func (b *browser) checkLayout(name string) {
	b.Helper()
	for _, view := range []struct {
		width int64
		theme string
	}{{390, "light"}, {900, "dark"}, {1360, "light"}} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia,
			emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: view.theme}}})
		testkit.RequireNoError(b, err)
		runAction(b, chromedp.EmulateViewport(view.width, 800))
		b.evaluateScript("new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))")
		if width := runAction(b, chromedp.Evaluate[int64]("document.documentElement.scrollWidth")); width > view.width {
			b.Errorf("page %s is %d pixels wide, expected at most %d", name, width, view.width)
		}
		if *screenshotDirectory != "" {
			path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, view.width))
			testkit.RequireNoError(b, os.WriteFile(path, runAction(b, chromedp.FullScreenshot(100)), 0o644))
		}
	}
}
