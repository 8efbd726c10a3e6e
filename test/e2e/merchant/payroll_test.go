//go:build e2e

package merchant

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (w *world) killedPayroll(t *testing.T) {
	const rows = 1500
	clerk, cook := ledger.Address{0x9a, 1}, ledger.Address{0x9a, 2}
	save := func(text string) {
		if err := os.WriteFile(w.path("wages.csv"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	pay := []string{"payroll", w.path("wages.csv"), "--name", "wages", "--key", w.path("payer.key")}

	save("address,amount (DEV)\n" + strings.Repeat(clerk.String()+",0.01\n", rows))
	killed := w.command(t, pay...)
	if err := killed.Start(); err != nil {
		t.Fatal(err)
	}
	await(t, "the first batch", func() bool { return len(must(filepath.Glob(w.path("payments/payrolls/*/wages/signed-*")))(t)) > 0 })
	_, _ = killed.Process.Kill(), killed.Wait()

	save(fmt.Sprintf("\ufeffWages;\r\nAmount (DEV);Address\r\n0,07;%s\r\n%s", cook, strings.Repeat("0,01;"+clerk.String()+"\r\n", rows)))
	w.run(t, 3, pay...) // It has a title now, and the killed run may have paid.
	if paid := bytes.Count(w.run(t, 0, append(pay, "--ignore", "Wages")...), []byte(",finalized,")); paid != rows+1 {
		t.Errorf("%d rows are called finalized", paid)
	}
	w.requireBalance(t, clerk, rows)
	w.requireBalance(t, cook, 7)
}

// payrollScript is the guide's, with as many rows as its second argument says.
const payrollScript = `
import { Client, encodeAddress, signerFromSeed } from "@larchmont/sdk";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { load, storeOnce } from "./store.js";
const [, dir, rows] = process.argv;
const client = new Client({ nodes: process.env.LARCHMONT_NODE.split(","), network: load(process.env.LARCHMONT_NETWORK) });
function* orders() { for (let i = 0; i < rows; i++) yield { payee: encodeAddress(randomBytes(32)), amount: 10n }; }
const save = (transfers, part) => storeOnce(dir + "/typescript/" + part + ".json", transfers);
const { finalized } = await client.payAll(signerFromSeed(readFileSync(dir + "/payer.key", "utf8")), orders(), { save });
process.exit(finalized == rows ? 0 : 1);`

// It pays 100,000 new accounts in each of three ways. Build the SDK and the example shop first, and give -benchtime=1x.
func BenchmarkAPayroll(b *testing.B) {
	const rows = 100_000
	w := startDevnet(b, devnet.Config{Nodes: 3, Validators: 6, HandoffAfter: time.Second})
	await(b, "finality", func() bool {
		_, err := w.nodes.Account(patient(b), w.key(0).Address(), rest.ViewFinalized)
		return err == nil
	})
	orders := func(yield func(client.Order) bool) {
		for i, order := 0, (client.Order{Amount: 10}); i < rows; i++ {
			if _, _ = rand.Read(order.Payee[:]); !yield(order) {
				return
			}
		}
	}
	csv := []byte("address,amount (DEV)\n")
	for order := range orders {
		csv = fmt.Appendf(csv, "%s,0.10\n", order.Payee)
	}
	run := func(program string, args ...string) error {
		cmd := exec.CommandContext(b.Context(), program, args...)
		cmd.Env, cmd.Dir, cmd.Stdin, cmd.Stderr = w.environment(), "../../../examples/shop", bytes.NewReader(csv), os.Stderr
		return cmd.Run()
	}
	wanted := 0
	measure := func(name string, pay func() error) {
		began := time.Now()
		if err := pay(); err != nil {
			b.Fatalf("%s: %v", name, err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s/"+name)
		books := must(statement.Fetch(b.Context(), w.nodes, w.key(0).Address(), statement.Period{}, patience))(b)
		paid := map[ledger.Address]bool{}
		for _, row := range books.Rows {
			if row.Debit == 10+row.Fee {
				paid[row.Payee] = true
			}
		}
		if wanted += rows; len(paid) != wanted || len(books.Rows) != wanted {
			b.Fatalf("after %s, %d transfers have paid %d accounts", name, len(books.Rows), len(paid))
		}
	}
	measure("command", func() error {
		return run(w.program, "payroll", "/dev/stdin", "--name", "wages", "--key", w.path("payer.key"))
	})
	measure("Go", func() (failed error) {
		err := w.nodes.PayAll(b.Context(), w.key(0), orders, client.SaveIn(w.path("go")), func(_ int, r client.Result) { failed = cmp.Or(failed, r.Err) })
		return cmp.Or(err, failed)
	})
	measure("TypeScript", func() error {
		return run("node", "--input-type=module", "--eval", payrollScript, w.dir, fmt.Sprint(rows))
	})
}
