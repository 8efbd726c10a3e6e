package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// newSignersHome makes the home h, with one key.
func newSignersHome(t *testing.T) bls.PublicKey {
	succeed(t, "node init --home h --network network.json --signer.nodes "+strings.Repeat("1", 64)+"@127.0.0.1:1")
	const dir = home.Home("h")
	secret := bls.GenerateKey()
	password, err := dir.Password()
	if err = errors.Join(err, keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{secret}, password, keystore.Cheap)); err != nil {
		t.Fatal(err)
	}
	return secret.PublicKey()
}

func TestAnOwnerPaysOnlyItsOwnDepositOrExitAndEachOnce(t *testing.T) {
	node, _ := enterTill(t)
	key, provider := newSignersHome(t), ledger.Address{9}
	customer, _ := ledger.ParseAddress(succeed(t, "keys new customer.key"))
	request := func(owner ledger.Address) string {
		text := succeed(t, "validator deposit --home h --owner "+owner.String()+" --validator "+key.String())
		return regexp.MustCompile(`larchmont:\S+`).FindString(text)
	}
	exit := func(owner ledger.Address) string {
		return client.Order{Payee: owner, Amount: 1, Memo: registry.Exit(owner, key).Memo}.Request(node.chainID)
	}
	const pay = "validator pay --key customer.key "
	refuse(t, "validator deposit --home h --owner "+customer.String(), "needs --validator")
	refuse(t, pay+strings.Replace(request(customer), ledger.StakingAccount.String(), provider.String(), 1), "it would give 1000000 to")
	refuse(t, pay+request(provider), "was not made for")
	refuse(t, pay+exit(provider), "no exit for")
	refuse(t, pay+exit(customer)+" --sponsor owner.key", "no --sponsor")
	if node.paid != 0 {
		t.Fatalf("%d were paid all the same", node.paid)
	}
	for range 2 {
		for _, uri := range []string{request(customer), exit(customer)} {
			if text := succeed(t, pay+uri); !strings.Contains(text, key.String()) {
				t.Errorf("it did not name the validator: %s", text)
			}
			refuse(t, "pay --key customer.key --request "+uri, "validator pay")
		}
	}
	if node.paid != 2 {
		t.Errorf("two requests made %d payments", node.paid)
	}
}

func TestACustomersFeesGoToItUnlessTheProviderChoosesOtherwise(t *testing.T) {
	owner, key := enterNetwork(t), " --home h --validator "+newSignersHome(t).String()
	chosen := ledger.Address{9}.String()
	for _, step := range [][2]string{
		{"deposit --owner " + owner, "owner"}, {"fees --to " + chosen, chosen}, {"deposit --owner " + owner, chosen}, {"fees --to default", "default"},
	} {
		succeed(t, "validator "+step[0]+key)
		if text := succeed(t, "validator fees --home h"); !strings.HasSuffix(text, step[1]) {
			t.Errorf("after %s: %s", step[0], text)
		}
	}
	refuse(t, "validator fees --to "+ledger.BurnAccount.String()+key, "would be lost")
	refuse(t, "validator fees --home h --to owner --validator "+bls.GenerateKey().PublicKey().String(), "does not hold")
}

func TestADepositIsRefusedIfTheHomeLacksAnyKeyThatItNames(t *testing.T) {
	owner, absent := enterNetwork(t), bls.GenerateKey().PublicKey().String()
	succeed(t, "node init --home h --network network.json")
	held, _, _ := strings.Cut(succeed(t, "validator create --home h"), "\n")
	for _, payer := range []string{"--key owner.key", "--owner " + owner} {
		refuse(t, "validator deposit --home h --validator "+held+","+absent+" "+payer, "does not hold validator "+absent)
	}
}

// A stay lasts 90 days, so a provider that cannot be heard for longer must ask for another.
func TestEachRequestForAStayIsPaidOnceAndALaterOneIsPaidToo(t *testing.T) {
	till, _ := enterTill(t)
	key := bls.GenerateKey().PublicKey()
	customer, _ := ledger.ParseAddress(succeed(t, "keys new customer.key"))
	public := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = rest.Status{ChainID: till.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked}
		if r.URL.Path == "/v1/validators" {
			answer = rest.Validators{Validators: []rest.Validator{{Key: key[:], Owner: customer, Stage: "active", RetiresFromMs: new(uint64(1))}}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer public.Close()
	for verb, want := range map[string]int{"exit": 1, "stay": 2} {
		before := till.expect(applies)
		for range 2 {
			text := succeed(t, "validator "+verb+" --network network.json --node "+public.URL+" --owner "+customer.String()+" --validator "+key.String())
			for range 2 {
				succeed(t, "validator pay --key customer.key "+regexp.MustCompile(`larchmont:\S+`).FindString(text))
			}
		}
		if paid := till.expect(applies) - before; paid != want {
			t.Errorf("two requests to %s made %d payments, want %d", verb, paid, want)
		}
	}
}

// prunedRegistry is a till after the handoff, which has pruned its first blocks and lists one validator, unless that has no stage.
func prunedRegistry(t *testing.T, till *tillNode, listed *atomic.Pointer[rest.Validator]) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any
		switch v := *listed.Load(); {
		case r.URL.Path == "/v1/status":
			answer = rest.Status{ChainID: till.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked}
		case r.URL.Path == "/v1/validators" && v.Stage == "":
			answer = rest.Validators{}
		case r.URL.Path == "/v1/validators":
			answer = rest.Validators{Validators: []rest.Validator{v}}
		case r.URL.Path == "/v1/transfers/batch": // The till would take it for one more transfer.
			answer = rest.BatchResults{}
		case strings.HasSuffix(r.URL.Path, "/transfers") && r.Method == http.MethodGet:
			answer = rest.Feed{HistoryMissing: &rest.HistoryGap{BelowHeight: 100}}
		case strings.HasPrefix(r.URL.Path, "/v1/accounts/"):
			answer = rest.Account{Balance: 1000}
		default:
			till.ServeHTTP(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	t.Setenv("LARCHMONT_NODE", server.URL)
}

func TestRequestsAboutStakeWorkOnPrunedNodesAndInEachLifeOfAKey(t *testing.T) {
	till, _ := enterTill(t)
	key := newSignersHome(t)
	customer, _ := ledger.ParseAddress(succeed(t, "keys new customer.key"))
	var listed atomic.Pointer[rest.Validator]
	list := func(stage string, since uint64) {
		listed.Store(&rest.Validator{Key: key[:], Owner: customer, Stage: stage, SinceSlot: since, RetiresFromMs: new(uint64(1))})
	}
	pay := func(command string) string {
		text := succeed(t, "validator "+command+" --owner "+customer.String()+" --validator "+key.String())
		return "validator pay --timeout 1s --key customer.key " + regexp.MustCompile(`larchmont:\S+`).FindString(text)
	}
	paid := func(want int) {
		t.Helper()
		if got := till.expect(applies); got != want {
			t.Fatalf("%d were paid, want %d", got, want)
		}
	}
	deposit := pay("deposit --home h")
	list("", 0)
	prunedRegistry(t, till, &listed)
	succeed(t, deposit)
	list("active", 5)
	succeed(t, deposit)
	succeed(t, pay("stay"))
	firstExit := pay("exit")
	succeed(t, firstExit)
	paid(3)

	list("", 0) // It is paid out.
	refuse(t, deposit, "add --reference")
	succeed(t, deposit+" --reference "+strings.Repeat("1", 32))
	list("active", 90)
	refuse(t, firstExit, "is active all the same")
	succeed(t, pay("exit"))
	paid(5)
}

func TestAValidatorThatIsNamedTwiceIsAskedForOnce(t *testing.T) {
	till, _ := enterTill(t)
	key := bls.GenerateKey().PublicKey()
	customer, _ := ledger.ParseAddress(succeed(t, "keys new customer.key"))
	var listed atomic.Pointer[rest.Validator]
	listed.Store(&rest.Validator{Key: key[:], Owner: customer, Stage: "active", RetiresFromMs: new(uint64(1))})
	prunedRegistry(t, till, &listed)
	for i, verb := range []string{"stay", "exit"} {
		succeed(t, "validator "+verb+" --key customer.key --validator "+key.String()+","+key.String())
		if paid := till.expect(applies); paid != i+1 {
			t.Errorf("after the %s, %d were paid", verb, paid)
		}
	}
}
