//go:build e2e

package operators

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

var screenshots = flag.String("screenshots", "", "save the pages' pictures in this folder")

const desktopWidth, phoneWidth = 1140, 360

type browser struct {
	shell

	tab context.Context
}

func newBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("there is no chromium on the PATH")
	}
	s := newShell(t)
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		// The page must need nothing from elsewhere.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})
	program, closeProgram := chromedp.NewExecAllocator(t.Context(), options...)
	tab, closeTab := chromedp.NewContext(program)
	t.Cleanup(func() { closeTab(); closeProgram() })
	b := browser{shell: s, tab: tab}
	b.resize(desktopWidth)
	return b
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.tab, patience)
	defer cancel()
	b.must(chromedp.Do(ctx, actions...))
}

func (b browser) resize(width int64) {
	b.must(chromedp.Do(b.tab, chromedp.EmulateViewport(width, 740)))
}

// open loads an address afresh, as someone does who has been sent the link.
func (b browser) open(address string) {
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(address))
}

func evaluate[Value any](b browser, script string, args ...any) Value {
	b.Helper()
	value, err := chromedp.Run(b.tab, chromedp.Evaluate[Value](fmt.Sprintf(script, args...)))
	b.must(err)
	return value
}

// text joins the texts of all that match a selector with spaces.
func (b browser) text(selector string) string {
	b.Helper()
	return evaluate[string](b, `[...document.querySelectorAll(%q)].map((node) => node.textContent).join(" ")`, selector)
}

func (b browser) awaitText(selector, pattern string) {
	b.Helper()
	wanted := regexp.MustCompile(pattern)
	for began := time.Now(); !wanted.MatchString(b.text(selector)); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > patience {
			b.Fatalf("gave up waiting until %s shows %s; it shows %q", selector, pattern, b.text(selector))
		}
	}
}

// search uses only the keyboard. Unlike a real one, chromedp's types the slash even though the page has taken the key.
func (b browser) search(query string) {
	b.Helper()
	b.do(chromedp.KeyEvent("/" + kb.Backspace + query + kb.Enter))
}

// tabTo presses Tab until the focus is on what matches a selector.
func (b browser) tabTo(selector string) {
	b.Helper()
	for range 200 {
		if b.do(chromedp.KeyEvent(kb.Tab)); evaluate[bool](b, `document.activeElement.matches(%q)`, selector) {
			return
		}
	}
	b.Fatalf("the keyboard cannot reach %s", selector)
}

func (b browser) press(selector string) {
	b.Helper()
	b.tabTo(selector)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// inspect checks that the view fits a phone and a desktop, and saves its picture at both widths if asked to.
func (b browser) inspect(name string) {
	b.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		b.resize(width)
		const spills = `[document.documentElement, ...document.querySelectorAll(".card, .scroll")]
			.filter((box) => box.scrollWidth > box.clientWidth + 1).map((box) => box.textContent.slice(0, 60)).join()`
		if box := evaluate[string](b, spills); box != "" {
			b.Errorf("at %d pixels the %s page scrolls sideways, in %q", width, name, box)
		}
		if *screenshots != "" {
			time.Sleep(1200 * time.Millisecond) // The forks are drawn again at the next poll.
			picture, err := chromedp.Run(b.tab, chromedp.FullScreenshot(100))
			b.must(err)
			b.must(os.MkdirAll(*screenshots, 0o755))
			b.must(os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", name, width)), picture, 0o644))
		}
	}
}

// altered returns the URL of a proxy that is the node, but for a change to its answers under one path.
func altered[Answer any](b browser, node, path string, change func(*Answer)) string {
	target, err := url.Parse(node)
	b.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != path || response.StatusCode != http.StatusOK {
			return nil
		}
		defer response.Body.Close()
		var answer Answer
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
			return err
		}
		change(&answer)
		text, err := json.Marshal(&answer)
		response.Body = io.NopCloser(bytes.NewReader(text))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	b.Cleanup(server.Close)
	return server.URL
}
