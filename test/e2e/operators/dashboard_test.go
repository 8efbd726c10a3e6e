//go:build e2e

package operators

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var screenshot = flag.String("screenshot", "", "save the dashboard's picture in this file, as docs/dashboard.png was")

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
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), // The page must need nothing from elsewhere.
	})
	program, closeProgram := chromedp.NewExecAllocator(t.Context(), options...)
	tab, closeTab := chromedp.NewContext(program)
	t.Cleanup(func() { closeTab(); closeProgram() })
	s.must(chromedp.Do(tab, chromedp.EmulateViewport(1140, 760)))
	return browser{shell: s, tab: tab}
}

// awaitText waits until the texts of all that match a selector, joined by spaces, match a pattern.
func (b browser) awaitText(selector, pattern string) {
	b.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].map((node) => node.textContent).join(" ")`, selector)
	b.await(selector+" shows "+pattern, func() bool {
		text, err := chromedp.Run(b.tab, chromedp.Evaluate[string](script))
		b.must(err)
		return regexp.MustCompile(pattern).MatchString(text)
	})
}

func (b browser) lookUp(query, pattern string) {
	b.Helper()
	b.must(chromedp.Do(b.tab, chromedp.SetValue(chromedp.CSS("#lookup input"), query), chromedp.Click(chromedp.CSS("#lookup button"))))
	b.awaitText("#found", pattern)
}

func TestTheDashboardShowsTheHandoffAndLooksUpTransfersAndAccounts(t *testing.T) {
	b := newBrowser(t)
	_, manifest := b.startDevnet("--handoff-after=30s", "--nodes=6", "--legacy=2")
	url, account := manifest.Nodes[0].URL, manifest.Accounts[1].Address.String()
	b.must(chromedp.Do(b.tab, chromedp.Navigate(regexp.MustCompile(`http\S+\?nodes=\S+`).FindString(b.read(b.path("devnet.log"))))))

	b.awaitText("#headline", `^The handoff is about \d+ s away`)
	b.awaitText("#phases [aria-current]", "^Mining$")
	b.awaitText("#work-text", `^Total work [\d,]+ of [\d,]+\.`)
	b.awaitText("#finalized-text", "Nothing is final")
	b.lookUp(account, "^The balance is 1,000,000,000,000,000, at head block")
	b.lookUp(account[:20], "^bad address")
	b.lookUp(strings.Repeat("ab", 32), "(?i)no verdict")
	paid := ask[rest.TransferStatus](b.shell, "pay --network %s --until included --node %s --key devnet/payer.key --to %s --amount 1250",
		filepath.Join(manifest.Nodes[0].Home, "network.json"), url, account)

	b.awaitText("#phases [aria-current]", "^Staked$")
	status, err := client.Node{URL: url}.Status(t.Context())
	b.must(err)
	b.awaitText("#headline", fmt.Sprintf("^Mining ended at block %d", status.Terminal.Height))
	b.awaitText("#tree .terminal.finalized", status.Terminal.Hash.String()+".*settled")
	b.awaitText("#tree .shadow", "(?s)(shadow block.*){3}")
	b.awaitText("#tree .staked.finalized", "(?s)(staked block.*){4}")
	b.awaitText("#stake", "^100%$")
	b.awaitText("#nodes tr", "(upgradedAt the head.*settled.*){4}legacyOn a shadow chain")
	b.lookUp(account, "^The balance is 1,000,000,000,001,250, at finalized block")
	b.lookUp(paid.ID.String(), "^The transfer is finalized, in finalized block")

	if *screenshot != "" {
		picture, err := chromedp.Run(b.tab, chromedp.FullScreenshot(100))
		b.must(err)
		b.must(os.WriteFile(*screenshot, picture, 0o644))
	}
}
