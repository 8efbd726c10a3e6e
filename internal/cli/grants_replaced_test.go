package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// payAgainAfterBensKeyIsReplaced has Ana and Ben pay an invoice, and then a spare key and Cai. It returns how often it was paid.
func payAgainAfterBensKeyIsReplaced(t *testing.T) int {
	const invoice = "--to SHOP --amount 7 --reference FIRST"
	b := enterBoard(t)
	b.pays(invoice)
	old, err := readGrantFile("board.json")
	noErrors(t, err)
	keys := strings.Join([]string{succeed(t, "keys show ana.key"), succeed(t, "keys show cai.key"), succeed(t, "keys new spare.key")}, ",")
	succeed(t, fmt.Sprintf("grant new board-2.json --owner %s --keys %s --threshold 2 --full", old.Owner, keys))
	noErrors(t, os.CopyFS("spare", os.DirFS("ben"))) // This node takes no notice of marks.
	if _, code := b.propose("spare", "second.json", invoice+" --under board-2.json"); code == 0 {
		if _, code = b.approve("cai", "second.json"); code == 0 {
			run(t, "pay --save second.json --payments cai")
		}
	}
	return b.node.expect(applies)
}

func TestAKeyWithTheFolderOfTheOneItReplacesPaysNoInvoiceAgain(t *testing.T) {
	if paid := payAgainAfterBensKeyIsReplaced(t); paid != 1 {
		t.Errorf("the invoice was paid %d times", paid)
	}
}

func TestKnownIssueTwoOfSevenKeysCannotBeReplacedAtOnce(t *testing.T) {
	enterTill(t)
	var keys []string
	for i := range 9 {
		keys = append(keys, succeed(t, fmt.Sprintf("keys new %d.key", i)))
	}
	succeed(t, "grant found old.json --threshold 3 --keys "+strings.Join(keys[:7], ","))
	old, err := readGrantFile("old.json")
	noErrors(t, err)
	succeed(t, fmt.Sprintf("grant new next.json --owner %s --threshold 3 --full --keys %s", old.Owner, strings.Join(keys[2:], ",")))
	var symptom error
	if said, _ := run(t, "grant replace next.json --under old.json --key 6.key --save replace.json --timeout 100ms"); strings.Contains(said, "needs 9 signers") {
		symptom = errors.New(said)
	}
	knownissue.Shows(t, symptom)
}
