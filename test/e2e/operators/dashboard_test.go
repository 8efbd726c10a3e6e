//go:build e2e

package operators

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hostileMemo has markup, and a character that would make the rest of the line read backwards.
const hostileMemo = "<img/src=x/onerror=alert(1)>\u202egnp.exe"

// visit is a browser at a devnet's first node, and a payment there.
type visit struct {
	browser

	url, networkFile, payee, id string
}

// The parts share one devnet, and follow it through its handoff.
func TestTheDashboardShowsTheHandoffAndExploresTheChain(t *testing.T) {
	b := newBrowser(t)
	_, manifest := b.startDevnet("--handoff-after=30s", "--nodes=6", "--legacy=2")
	v := &visit{
		browser: b, url: manifest.Nodes[0].URL, payee: manifest.Accounts[1].Address.String(),
		networkFile: filepath.Join(manifest.Nodes[0].Home, "network.json"),
	}
	allNodes := regexp.MustCompile(`http\S+\?nodes=\S+`).FindString(b.read(b.path("devnet.log")))

	b.open(allNodes)
	v.whileMining()
	v.followsAPaymentToFinality()
	b.open(allNodes)
	v.showsTheHandoff()
	v.leadsFromPageToPageByKeyboard()
	v.checksReceipts()
	v.provesARefusal()
	v.showsABundlesSteps()
	v.showsAGrant()
	v.showsWhetherAHoldHasEnded()
	v.provesAnExpiry(manifest.Nodes[0].Home)
	v.catchesALyingNode()
	v.warnsWithRemedies()
	v.warnsOfAnOldBalance(*manifest.Nodes[0].ConsensusPID)

	b.open(manifest.Nodes[5].URL)
	b.awaitText("#headline", "^The network has switched to stake without this node")
	b.awaitText("#warnings code", `^larchmont network install \S+ --home DIR$`)
	b.inspect("left-behind")
}

func (v *visit) warnsOfAnOldBalance(consensusPID int) {
	v.open(v.url + "/#/account/" + v.payee)
	v.awaitText("#balances", "Balance at the head[0-9,.]+ DEV")
	v.must(syscall.Kill(consensusPID, syscall.SIGSTOP))
	defer func() { v.must(syscall.Kill(consensusPID, syscall.SIGCONT)) }()
	v.awaitText("#warnings", "not at the head of the chain.*may be old")
}

func (v *visit) pay(flags string) rest.TransferStatus {
	return ask[rest.TransferStatus](v.shell, "pay --network %s --checkpoint checkpoint.json --node %s "+
		"--key devnet/payer.key --save %s.json %s", v.networkFile, v.url, wire.Sum("payment", []byte(flags)), flags)
}

func (v *visit) whileMining() {
	v.awaitText("#headline", `^The handoff is about \d+ s away`)
	v.awaitText("#phases [aria-current]", "^Mining$")
	v.awaitText("#work", `^Total work [\d,]+ of [\d,]+\.`)
	v.awaitText("#finalized", "Nothing is final")
	v.inspect("mining")
	v.resize(phoneWidth)
	if evaluate[bool](v.browser, `(() => {
		document.documentElement.style.fontSize = "200%%";
		const { right } = document.querySelector("#search button").getBoundingClientRect();
		document.documentElement.style.fontSize = "";
		return right > %d;
	})()`, phoneWidth) {
		v.Error("with large text, a phone cuts off the search's button")
	}
	v.resize(desktopWidth)
	v.search(v.payee)
	v.awaitText("#balances", "^Finalized balance–.*Balance at the head10,000,000,000,000.00 DEVAt block")
	v.search(v.payee[:20])
	v.awaitText("main", "Bad address")
	v.search(strings.Repeat("ab", 32))
	v.awaitText("main", "no verdict")
	v.search("<b>")
	v.awaitText("main", "That is not a block")
}

func (v *visit) followsAPaymentToFinality() {
	v.id = v.pay(fmt.Sprintf("--until included --trust-node --to %s --amount 1250 --memo %s", v.payee, hostileMemo)).ID.String()
	v.search(v.id)
	v.awaitText("#way .done b", "^Sent Included")
	// The page is not loaded again, so it has to follow the transfer by itself.
	v.awaitText("#way .done b", "^Sent Included Finalized Proved$")
	v.awaitText("#verdict", "^The receipt holds.*only this node's word")
	v.awaitText("#fields", "^Amount12.50 DEV.*To"+v.payee)
	v.awaitText(".memo", "^"+regexp.QuoteMeta(`<img/src=x/onerror=alert(1)>\u{202e}gnp.exe`)+"$")
	if evaluate[bool](v.browser, `document.querySelector("main img") !== null`) {
		v.Error("a memo became markup")
	}
	v.inspect("transfer")
}

func (v *visit) showsTheHandoff() {
	v.awaitText("#phases [aria-current]", "^Staked$")
	status, err := client.Node{URL: v.url}.Status(v.Context())
	v.must(err)
	v.awaitText("#headline", fmt.Sprintf("^Mining ended at block %d", status.Terminal.Height))
	v.awaitText("#tree .terminal.finalized", status.Terminal.Hash.String()+".*settled")
	v.awaitText("#tree .shadow", "(?s)(shadow block.*){3}")
	v.awaitText("#tree .staked.finalized", "(?s)(staked block.*){4}")
	v.awaitText("#stake b", "^100%$")
	v.awaitText("#latency", `(?s)Notarization.*\d ms.*Late.*Absent`)
	v.awaitText("#nodes tr", "(upgradedAt the head.*settled.*){4}legacyOn a shadow chain")

	// This tab was opened after the handoff, so a longer history than its own can only be the node's.
	v.awaitText("#rate rect title", "(?s)(a second.*){6}")
	if points := evaluate[int](v.browser, `document.querySelectorAll("#rate rect").length`); points*5000 <=
		evaluate[int](v.browser, `Math.ceil(performance.now())`) {
		v.Errorf("the plot has only %d samples", points)
	}
	v.pay("--amount 1 --to " + v.newAccount("other.key").String())
	v.awaitText("#waits title", `(?s)p99: \d.*slowest block: \d`)
	v.awaitText("#online b", "^100%$")
	v.inspect("overview")

	v.resize(phoneWidth)
	v.await("a phone shows the handoff and the head, with a gap between", func() bool {
		return evaluate[bool](v.browser, `(() => {
			const head = document.querySelector("#head b").textContent;
			const inView = (block) => block?.getBoundingClientRect().left >= 0 &&
				block.getBoundingClientRect().right <= innerWidth && block.getBoundingClientRect().width >= 20;
			const newest = [...document.querySelectorAll("#tree .staked")].at(-1);
			return newest.textContent.startsWith("staked block " + head + ",") && inView(newest) &&
				inView(document.querySelector("#tree .terminal")) && document.querySelector("#tree .gap title") !== null;
		})()`)
	})
	v.resize(desktopWidth)
}

func (v *visit) leadsFromPageToPageByKeyboard() {
	v.tabTo("#blocks a")
	aimedAt, head := v.text(":focus"), v.text("#head b")
	v.await("the head has moved on", func() bool { return v.text("#head b") != head })
	v.awaitText("#blocks a:focus", "^"+aimedAt+"$")

	v.press("#tree a.terminal.finalized") // A rival may have been mined too.
	v.awaitText(".heading", "^Block \\d+FinalizedTerminal")
	v.press(`nav a[href="#/blocks"]`)
	v.awaitText("main tbody tr", "(Staked.*){3}")
	v.inspect("blocks")
	v.press(".pager a")
	v.awaitText(".pager", "Newest")

	v.open(v.url + "/#/account/" + strings.ToUpper(v.payee)) // As a QR code has it.
	v.awaitText("#history tbody", `^`+v.id[:6]+`.*from larch1.*\+12.50 DEV`)
	v.press(`nav a[href="#/blocks"]`)
	v.awaitText("main tbody tr", "(Staked.*){3}")

	v.search(v.payee)
	v.awaitText("#balances", "^Finalized balance10,000,000,000,012.50 DEVAt block")
	v.awaitText("#history tbody", `^`+v.id[:6]+`.*from larch1.*\+12.50 DEV`)
	v.inspect("account")
	v.press("#history a")
	v.awaitText(".heading", "^TransferFinalized"+v.id)
	v.press("#way a")
	v.awaitText("main tbody", v.id[:6]+".*12.50 DEV")
	v.inspect("block")
	hash := v.text(".heading .hash")
	v.search("0")
	v.awaitText("h1", "^Block 0$")
	v.search(strings.ToUpper(hash))
	v.awaitText(".heading .hash", hash)

	v.press(`nav a[href="#/roll-call"]`)
	v.awaitText("main", "^Roll call100.0% ready.*By file.*64100.0%100.0%By release.*By owner.*LaggardsNone")
	v.inspect("roll-call")
	v.open(altered(v.browser, v.url, "/v1/roll-call", func(call *rest.RollCall) {
		long := strings.Repeat("W", 64)
		call.Laggards = []rest.RollGroup{{Stake: call.TotalStake, File: long, Release: long, Contact: hostileMemo + long, Absent: true}}
	}) + "/#/roll-call")
	v.awaitText("main section:last-child tbody", "Absent100.0%W{128}<img/src")
	v.inspect("laggards")
	v.open(v.url)

	v.press(`nav a[href="#/validators"]`)
	v.awaitText("main tbody tr", "(Voting.*){64}")
	v.inspect("validators")
	v.press("main tbody a")
	v.awaitText(".steps [aria-current] b", "^Active$")
	v.inspect("validator")
	key := v.text(".heading .hash")
	v.open(v.url + "/#/search/" + key)
	v.awaitText(".heading", "^ValidatorVoting"+key)
}

func (v *visit) give(input, file string) {
	v.do(chromedp.SetUploadFiles(chromedp.CSS("input[name="+input+"]"), []string{file}))
}

func (v *visit) checksReceipts() {
	page := v.url + "/#/transfer/" + v.id
	v.open(page)
	v.awaitText("#verdict", "^The receipt holds")
	v.press("#tamper summary")
	v.press("#tamper button:nth-child(2)")
	v.awaitText("#verdict", "^The receipt is false.*did not sign")
	v.awaitText("#way .failed b", "^Proved$")
	v.press("#trust summary")
	v.inspect("forged")
	v.press("#tamper button:nth-child(3)")
	v.awaitText("#verdict", "^The receipt holds")
	v.give("network", v.networkFile)
	v.awaitText("#verdict", "^The receipt holds.*from your network file")

	// With one stake changed the validators are others, and nothing but their signature can show that.
	text := []byte(v.read(v.networkFile))
	v.must(os.WriteFile(v.path("other.json"), bytes.Replace(text, []byte(`"stake": "`), []byte(`"stake": "1`), 1), 0o600))
	v.give("network", v.path("other.json"))
	v.awaitText("#verdict", "^The receipt (is false|could not be checked).*sign")

	v.open(page)
	v.awaitText("#verdict", "^The receipt holds.*only this node's word")
	v.run("receipt checkpoint --network %s --node %s --checkpoint own.json", v.networkFile, v.url)
	v.give("checkpoint", v.path("own.json"))
	v.awaitText("#verdict", "^The receipt holds.*from your checkpoint")
}

// A receipt that holds need not be for a payment that was made, and must not look like one.
func (v *visit) provesARefusal() {
	declined := v.pay("--amount 9000000000000000000 --to " + v.payee)
	v.open(v.url + "/#/transfer/" + declined.ID.String())
	v.awaitText("#verdict", "^The receipt holds: the payment was not made")
	v.awaitText("#way .failed b", "^Declined$")
	v.inspect("declined")
}

func (v *visit) showsABundlesSteps() {
	tax := v.newAccount("tax.key").String()
	split := v.pay(fmt.Sprintf("--to %s --amount 900 --split %s=100", v.payee, tax))
	v.open(v.url + "/#/transfer/" + split.ID.String())
	v.awaitText("#verdict", "^The receipt holds")
	v.awaitText("#fields", "^Step 1: pay9.00 DEV.*To "+v.payee+"Step 2: pay1.00 DEV.*To "+tax+"Fee paid by")
	v.inspect("bundle")
	v.press("#way a")
	v.awaitText("main tbody", split.ID.String()[:6]+".*2 steps 10.00 DEV")
	v.search(tax)
	v.awaitText("#history tbody", `from larch1.*\+1.00 DEV`)
}

func (v *visit) showsWhetherAHoldHasEnded() {
	taker := v.newAccount("taker.key")
	flags := fmt.Sprintf("--network %s --checkpoint checkpoint.json --node %s --payments payments", v.networkFile, v.url)
	opened := ask[rest.TransferStatus](v.shell, "hold open --key devnet/payer.key --to %s --amount 500 --deadline 72h --save hold.json %s", taker, flags)
	v.open(v.url + "/#/transfer/" + opened.ID.String())
	v.awaitText("#fields", "The hold nowOpen")
	v.run("hold capture %s --key taker.key --sponsor devnet/payer.key --amount 400 %s", opened.ID, flags)
	v.awaitText("#fields", "The hold nowEnded")
}

func (v *visit) showsAGrant() {
	keys := fmt.Sprintf("%s,%s", v.newAccount("first.key"), v.newAccount("second.key"))
	owner := strings.TrimSpace(v.run("keys show devnet/payer.key"))
	v.run("grant new grant.json --owner %s --keys %s --threshold 1 --allow pay,refund --limit 500 --every month --periods 12", owner, keys)
	opened := ask[rest.TransferStatus](v.shell, "grant open grant.json --key devnet/payer.key --network %s --checkpoint checkpoint.json --node %s "+
		"--payments payments", v.networkFile, v.url)
	v.open(v.url + "/#/transfer/" + opened.ID.String())
	v.awaitText("#verdict", "^The receipt holds")
	v.awaitText("#fields", "^Step 1: grantFor "+owner+"1 of these 2 keys.*pay, refund, up to 5.00 DEV in each period of a month12 periods")
	v.inspect("grant")
	v.search(owner)
	v.awaitText("#open tbody", "^1 of these 2 keys.*up to 5.00 DEV")
	v.inspect("grants")
}

// A node passes on no transfer that has under 5 s to live. So one that is sent to a node without validators stays
// pending there until it expires.
func (v *visit) provesAnExpiry(bootHome string) {
	w := &network{shell: v.shell, bootFlags: v.run("node address --home %s", bootHome)}
	v.must(os.WriteFile(v.path("network.json"), []byte(v.read(v.networkFile)), 0o600))
	watcher := w.newNode(0)
	w.start(watcher)
	w.awaitSettled(watcher)
	w.awaitServing(watcher)

	// It is signed ahead, so that the page is open, and asking, for all of the transfer's life at the node.
	v.run("pay --network network.json --trust-node --key devnet/payer.key --to %s --amount 777 --fee 1 "+
		"--lifetime 10s --sign-only --save late.json", v.payee)
	var late ledger.Transfer
	v.must(json.Unmarshal([]byte(v.read(v.path("late.json"))), &late))
	status, err := watcher.Status(v.Context())
	v.must(err)
	id := late.ID(status.ChainID).String()
	page := "/#/transfer/" + id
	v.open(watcher.URL + page)
	v.awaitText(".heading", "^TransferUnknown here")
	time.Sleep(time.Until(time.UnixMilli(int64(late.ExpiresAtMs) - 4800)))
	_, err = watcher.Submit(v.Context(), late, 0)
	v.must(err)

	v.awaitText(".heading", "^TransferPending")
	v.awaitText("#verdict", "^The receipt holds: the payment was not made.*expired unpaid")
	v.awaitText(".heading", "^TransferExpired")
	v.awaitText("#way .failed b", "^Not included Expired$")
	v.awaitText("#way .done b", "^Sent Proved$")
	v.awaitText("#fields", "^Amount7.77 DEV.*To"+v.payee)
	v.inspect("expired")
	v.give("network", v.networkFile)
	v.awaitText("#verdict", "^The receipt holds: the payment was not made.*from your network file")
	v.press("#tamper summary")
	v.press("#tamper button:nth-child(2)")
	v.awaitText("#verdict", "^The receipt is false")

	// A page that is opened after the node has cleared its log never sees the signed transfer, and so can check nothing.
	v.await("the node no longer holds the expired transfer", func() bool {
		fate, err := watcher.Transfer(v.Context(), late.ID(status.ChainID), 0)
		return err == nil && fate.Reason == rest.ReasonExpired && fate.Transfer == nil
	})
	v.open(watcher.URL + page)
	v.awaitText("#verdict", "^That it expired is only this node's word")
	v.awaitText("#way .done b", "^Sent$")
	v.inspect("expired-unproved")

	// A node that says "expired" of a payment that was made would have its payer pay twice.
	v.open(altered(v.browser, v.url, "/v1/transfers/"+v.id, func(s *rest.TransferStatus) {
		s.Status, s.Reason, s.Block = rest.Rejected, rest.ReasonExpired, nil
	}) + "/#/transfer/" + v.id)
	v.awaitText("#verdict", "^The receipt contradicts this node")
}

func (v *visit) catchesALyingNode() {
	path, page := "/v1/transfers/"+v.id, "/#/transfer/"+v.id
	v.open(altered(v.browser, v.url, path, func(s *rest.TransferStatus) { s.Transfer.Amount = 99_999 }) + page)
	v.awaitText("#verdict", "^The receipt holds")
	v.awaitText("#fields", "^Amount12.50 DEV")

	v.open(altered(v.browser, v.url, path, func(s *rest.TransferStatus) {
		s.Status, s.Reason = rest.Rejected, rest.ReasonInsufficientFunds
	}) + page)
	v.awaitText("#verdict", "^The receipt contradicts this node")

	v.open(altered(v.browser, v.url, path+"/receipt", func(r *rest.Receipt) { r.Proof[len(r.Proof)/2] ^= 1 }) + page)
	v.awaitText("#verdict", "^The receipt is false")

	// The node names other validators than the reader's checkpoint does.
	v.open(altered(v.browser, v.url, "/v1/network", func(file *json.RawMessage) {
		*file = bytes.Replace(*file, []byte(`"stake":"`), []byte(`"stake":"1`), 1)
	}) + page)
	v.awaitText("#verdict", "^The receipt could not be checked")
	v.give("checkpoint", v.path("own.json"))
	v.awaitText("#verdict", "^The receipt could not be checked.*for another network")
}

// warnsWithRemedies feeds the page a report with the faults that would take a devnet days to develop.
func (v *visit) warnsWithRemedies() {
	v.open(altered(v.browser, v.url, "/v1/handoff", func(report *rest.Handoff) {
		report.NetworkFile.Advice = "network file 9-abc has been signed: run `larchmont network install 9-abc --home DIR`"
		c := report.Consensus
		c.Versions.ChangeAtMs = new(uint64(1_800_000_000_000))
		c.KeyFaults = []rest.KeyFault{{Fault: rest.KeySilent, Keys: 2, Detail: "<i>ab12</i>", Remedy: "stop one node"}}
	}))
	v.awaitText("#warnings", "newer network file.*2 validator keys.*<i>ab12</i>.*Stop one node.*"+
		`Version 5 of the rules is coming.*2027-01-15`)
	v.awaitText("#warnings code", "^larchmont network install 9-abc --home DIR$")
	v.inspect("warnings")

	v.open(altered(v.browser, v.url, "/v1/handoff", func(report *rest.Handoff) {
		report.Consensus.TooOld = rest.Versions{InForce: 3, Known: 2}.Warning()
	}))
	v.awaitText("#warnings", "too old for version 3.*install a newer release")
}
