package wallet

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestThePageMayCallOnlyItsOwnNodes(t *testing.T) {
	file := &network.File{Handoff: &network.Handoff{Beacon: &network.Beacon{}}, Genesis: network.Genesis{Accounts: make([]network.Account, 10_000)}}
	site, err := New(file, nil, []string{"https://a.example/larchmont/", "http://127.0.0.1:9"})
	if err != nil {
		t.Fatal(err)
	}
	if want := "connect-src 'self' https://a.example http://127.0.0.1:9;"; !strings.Contains(string(site["index.html"]), want) {
		t.Errorf("the page lacks %q:\n%s", want, site["index.html"])
	}
	if size := len(site["settings.json"]); size > 2000 {
		t.Errorf("the settings have %d bytes, so they hold the genesis", size)
	}
	for _, node := range []string{
		"http://a.example", "https://shop:sesame@a.example", "https://a.example; script-src *", `https://a.example/"><script>`, "https://*", "https://a.example\n", "",
	} {
		if _, err := New(file, nil, []string{node}); err == nil || strings.Contains(err.Error(), "sesame") {
			t.Errorf("with %q: %v", node, err)
		}
	}
	if _, err := New(&network.File{}, nil, []string{"https://a.example"}); err == nil {
		t.Error("a wallet was made that can prove nothing")
	}
}
