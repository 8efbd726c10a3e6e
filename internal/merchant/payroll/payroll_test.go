package payroll

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const lifeMs = 300_000

var employer = client.KeyFromSeed([32]byte{1})

// model is a ledger, and a client of it that dies after some steps. Saving, sending and hearing are each a step.
type model struct {
	nowMs      uint64
	steps      int
	balance    ledger.Amount
	declines   int // Of the next transfers.
	received   map[ledger.Address]ledger.Amount
	final      map[wire.Hash]rest.Stage
	relaunches byte
	heights    map[wire.Hash]uint64 // Each applied transfer has a block of its own.
}

func newModel() *model {
	return &model{steps: 1e6, balance: 1e6, received: map[ledger.Address]ledger.Amount{}, final: map[wire.Hash]rest.Stage{}, heights: map[wire.Hash]uint64{}}
}

func (m *model) step() bool         { m.steps--; return m.steps >= 0 }
func (m *model) ChainID() wire.Hash { return wire.Hash{1, m.relaunches} }

func (m *model) Account(context.Context, ledger.Address, rest.View) (rest.Account, error) {
	return rest.Account{Balance: m.balance, Block: rest.BlockRef{TimeMs: m.nowMs}}, nil
}

func (m *model) Sign(ctx context.Context, signer client.Signer, o client.Order) (ledger.Transfer, error) {
	m.nowMs++
	return client.Cosign(ctx, m.ChainID(), signer, ledger.Transfer{
		Payer: signer.Address(), Payee: o.Payee, Amount: o.Amount, Fee: 1, Memo: o.Memo, Reference: o.Reference, ExpiresAtMs: m.nowMs + lifeMs,
	})
}

func (m *model) apply(t ledger.Transfer, id wire.Hash) {
	switch {
	case m.final[id] != "":
	case t.ExpiresAtMs < m.nowMs:
		m.final[id] = rest.Rejected
	case m.declines > 0:
		m.final[id], m.declines = rest.Rejected, m.declines-1
	default:
		m.final[id], m.heights[id] = rest.Finalized, uint64(len(m.heights)+1)
		m.received[t.Payee] += t.Amount
	}
}

func (m *model) SettleAll(_ context.Context, transfers []ledger.Transfer, done func(int, client.Result)) error {
	for i, t := range transfers {
		id := t.ID(m.ChainID())
		if m.step() {
			m.apply(t, id)
		}
		if m.step() {
			done(i, client.Result{Status: rest.TransferStatus{ID: id, Status: m.final[id], Final: true, Block: &rest.BlockRef{Height: m.heights[id]}}})
		} else {
			done(i, client.Result{Err: client.ErrUnknown})
		}
	}
	return nil
}

func (m *model) PayAll(ctx context.Context, signer client.Signer, orders iter.Seq[client.Order], save client.Save, done func(int, client.Result)) error {
	for part := range slices.Chunk(slices.Collect(orders), 4) {
		var batch []ledger.Transfer
		for _, order := range part {
			transfer, _ := m.Sign(ctx, signer, order)
			batch = append(batch, transfer)
		}
		if !m.step() {
			return client.ErrUnknown
		} else if _, err := save("", batch); err != nil {
			return err
		}
		_ = m.SettleAll(ctx, batch, done)
	}
	return nil
}

// noOtherCommands is the record of names of a payer who has only ever run payrolls.
type noOtherCommands struct{}

func (noOtherCommands) RequireUnpaid(context.Context, []ledger.Name, func(string) bool, func(int)) error {
	return nil
}
func (noOtherCommands) Keep(_ []ledger.Transfer, write func() error) error { return write() }

func newPayroll(t *testing.T, m *model, rows ...Row) *Payroll {
	dir := filepath.Join(t.TempDir(), "wages")
	return &Payroll{Rows: rows, Chain: m, Signer: employer, Names: noOtherCommands{}, Dir: dir, Currency: lar, Patience: time.Hour, Progress: func(string, int, int) {}}
}

func pays(payee ledger.Address, amount ledger.Amount) Row {
	return Row{Order: client.Order{Payee: payee, Amount: amount}, Line: uint64(payee[0])}
}

func TestEachRowIsPaidOnceThroughKillsEditsDeclinesAndExpiries(t *testing.T) {
	for run := range 80 {
		seed, memos := uint64(run%40), 1+run/40
		random, m := rand.New(rand.NewPCG(seed, 0)), newModel()
		p, want := newPayroll(t, m), map[ledger.Address]ledger.Amount{}
		for range 5 {
			for range 4 { // Many rows are equal.
				row := pays(ledger.Address{1, byte(random.IntN(3))}, ledger.Amount(1+random.IntN(2)))
				row.Reference[0], row.Memo = byte(random.IntN(2)), fmt.Append(nil, len(p.Rows)%memos)
				p.Rows, want[row.Payee] = append(p.Rows, row), want[row.Payee]+row.Amount
			}
			random.Shuffle(len(p.Rows), func(i, j int) { p.Rows[i], p.Rows[j] = p.Rows[j], p.Rows[i] })
			memo := p.Rows[0].Memo // A spreadsheet may add or drop zeros before a number.
			p.Rows[0].Memo = append([]byte("0")[:random.IntN(2)], memo[len(memo)-1])
			m.steps, m.declines, m.nowMs = random.IntN(16), random.IntN(2), m.nowMs+random.Uint64N(2)*2*lifeMs
			_, _ = p.Pay(t.Context())
			verdicts := filepath.Join(p.Dir, verdictsName)
			if info, err := os.Stat(verdicts); err != nil || os.Truncate(verdicts, max(0, info.Size()-random.Int64N(300))) != nil {
				t.Fatal("the verdicts could not be torn")
			}
		}
		m.steps, m.declines, m.nowMs = 1e6, 0, m.nowMs+2*lifeMs
		if report, err := p.Pay(t.Context()); err != nil || report.Finalized != len(p.Rows) || !maps.Equal(m.received, want) {
			t.Fatalf("seed %d: %v, %v; paid %v, want %v", seed, report, err, m.received, want)
		}
	}
}

func requireRefusal(t *testing.T, p *Payroll, m *model, want string) {
	t.Helper()
	steps := m.steps
	if _, err := p.Pay(t.Context()); err == nil || !strings.Contains(err.Error(), want) || m.steps != steps {
		t.Fatalf("want %q, got %v after %d steps", want, err, steps-m.steps)
	}
}

func TestARowMayBeChangedOnlyOnceItsTransferCanNeverBePaid(t *testing.T) {
	m := newModel()
	p := newPayroll(t, m, pays(ann, 100), pays(bob, 200))
	m.steps = 3 // Ann is paid, and Bob's transfer is only saved.
	if report, err := p.Pay(t.Context()); !errors.Is(err, client.ErrUnknown) || report.Finalized != 1 || report.Unknown != 1 {
		t.Fatalf("%v, %v", report, err)
	}
	m.steps, p.Rows[1].Amount, p.Rows[1].Memo = 1e6, 250, []byte("=1+1")
	requireRefusal(t, p, m, spell("2.00 LAR to @B may be paid until"))
	m.nowMs += 2 * lifeMs
	report, err := p.Pay(t.Context())
	if err != nil || report.Earlier != 1 || m.received[ann] != 100 || m.received[bob] != 250 {
		t.Fatalf("%v, %v; paid %v", report, err, m.received)
	}
	var csv strings.Builder
	if err := report.WriteCSV(&csv); err != nil || !strings.Contains(csv.String(), spell("\n2,@B,2.50,LAR,'=1+1,finalized,,")) {
		t.Errorf("%s%v", &csv, err)
	}
	p.Rows[0].Amount = 150
	requireRefusal(t, p, m, spell("1.00 LAR to @A was paid in block 1, and line 1 differs"))
}

func TestNothingIsSentWithoutTheMoneyTheSameKeyAndAWholeRecord(t *testing.T) {
	m := newModel()
	p := newPayroll(t, m, slices.Repeat([]Row{pays(ann, 100)}, 9)...)
	m.balance = 908
	requireRefusal(t, p, m, "need 9.00 LAR and 0.09 LAR in fees")
	m.balance = 909
	if report, err := p.Check(t.Context()); err != nil || report.Unsent != 9 || len(m.final) > 0 {
		t.Fatalf("%v, %v", report, err)
	} else if _, err := p.Pay(t.Context()); err != nil {
		t.Fatal(err)
	}
	rival, err := openRecord(p.Dir, m.ChainID())
	if err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, p, m, "another run")
	_ = rival.close()
	p.Signer = client.KeyFromSeed([32]byte{2})
	requireRefusal(t, p, m, "was begun with the key of")
	for _, part := range []int{3, 1} {
		_ = os.Remove(filepath.Join(p.Dir, fmt.Sprintf(partName, part)))
		requireRefusal(t, p, m, "is damaged")
	}
}

func TestARowWithAnotherMemoIsNeitherPaidNorCalledPaidInPlaceOfTheFirst(t *testing.T) {
	for _, memos := range [][2]string{{"invoice 1", "invoice 2"}, {"", "bonus"}, {"May", ""}, {"1.10", "1.1"}, {"0", ""}} {
		for _, steps := range []int{2, 1e6} { // The first run does or does not hear that it paid.
			m := newModel()
			first, second := pays(ann, 100), pays(ann, 100)
			first.Memo, second.Memo, m.steps = []byte(memos[0]), []byte(memos[1]), steps
			p := newPayroll(t, m, first)
			_, _ = p.Pay(t.Context())
			m.steps, p.Rows = 1e6, []Row{second}
			requireRefusal(t, p, m, "line 1 differs")
			p.Rows = []Row{second, first}
			requirePaid(t, p, m, 200)
		}
	}
}
