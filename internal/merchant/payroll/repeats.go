package payroll

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	// recentMs is how long a payroll's rows are refused under another name even with new memos. It outlasts a holiday
	// between a failed run and its repeat, and ends before next month's wages, even early ones (journal/payrolls.md).
	recentMs = 20 * 24 * 60 * 60 * 1000
	// againPrefix and another payroll's name make that of an empty file, which says that this one may pay the same rows.
	againPrefix = "again-"

	doubtsShownMax = 3
)

// checkRepeats keeps a mistyped name from paying a file twice. It compares the rows that are due with the payer's other
// payrolls. One row in common is enough, since the other run may have been killed after one, and the file edited since.
func (p *run) checkRepeats(nowMs uint64) error {
	due := slices.DeleteFunc(slices.Clone(p.Rows), func(row Row) bool { return !row.isDue() })
	others, err := p.otherNames()
	if err != nil || len(due) == 0 {
		return err
	}
	p.stall.Stop() // Years of records take a while to read, which is no fault of the nodes.
	defer p.stall.Reset(p.Patience)
	var doubts []doubt
	for _, name := range others {
		if found := p.compare(due, name, nowMs); found.text != "" {
			doubts, p.repeated = append(doubts, found), append(p.repeated, name)
		}
	}
	if len(doubts) == 0 || p.Again {
		return nil
	}
	slices.SortStableFunc(doubts, func(a, b doubt) int { return cmp.Compare(b.lastMs, a.lastMs) })
	var newest []string
	for _, found := range doubts[:min(len(doubts), doubtsShownMax)] {
		newest = append(newest, found.text)
	}
	return fmt.Errorf("this could pay someone twice, so nothing was signed:\n  %s\n"+
		"To go on with that payroll, give --name %s. To pay these rows as well, give --again.\n"+
		"Monthly wages need no flag if their memos name the month", strings.Join(newest, "\n  "), doubts[0].name)
}

// chains returns the folders that have payrolls, oldest first, and the chain of each. The last has no exported block.
func (p *run) chains() (folders []string, chains []network.Predecessor) {
	for _, old := range p.Predecessors {
		folders = append(folders, p.folderOf(old))
	}
	return append(folders, filepath.Dir(p.Dir)),
		append(slices.Clone(p.Predecessors), network.Predecessor{ChainID: p.Chain.ChainID(), Block: ledger.Ref{Height: math.MaxUint64}})
}

// otherNames returns the payrolls whose rows this one may not repeat.
func (p *run) otherNames() (names []string, _ error) {
	folders, _ := p.chains()
	for _, folder := range folders {
		entries, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			isAllowed := slices.ContainsFunc(folders, func(folder string) bool {
				_, err := os.Stat(filepath.Join(folder, filepath.Base(p.Dir), againPrefix+entry.Name()))
				return err == nil
			})
			if entry.IsDir() && !isAllowed && entry.Name() != filepath.Base(p.Dir) {
				names = append(names, entry.Name())
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// A doubt says how another payroll may have paid some of the rows.
type doubt struct {
	name, text string
	lastMs     uint64 // When that payroll's last transfer expires.
}

// compare returns a doubt with no text if the payroll of that name has paid none of the rows.
func (p *run) compare(rows []Row, name string, nowMs uint64) doubt {
	var theirs []*signed
	folders, chains := p.chains()
	for i, chain := range chains {
		all, err := readRecord(filepath.Join(folders[i], name), chain.ChainID, p.Signer.Address())
		if err != nil {
			return doubt{name: name, text: fmt.Sprintf("the record of the payroll %s is damaged: %v", name, err)}
		}
		heedExport(all, chain)
		theirs = append(theirs, all...)
	}
	if len(theirs) == 0 {
		return doubt{}
	}
	lastMs, by := theirs[len(theirs)-1].ExpiresAtMs, sameRow
	if lastMs+recentMs >= nowMs {
		by = sameButForMemo
	}
	matchBy(by, rows, theirs)
	shared := slices.DeleteFunc(slices.Clone(rows), Row.isDue)
	if len(shared) == 0 {
		return doubt{}
	}
	return doubt{name, fmt.Sprintf("the payroll %s has paid, or may have paid, %d of these rows, such as line %d (%s to %s)",
		name, len(shared), shared[0].Line, p.Currency.Format(shared[0].Amount), shared[0].Payee), lastMs}
}

// allowRepeats keeps what [Payroll.Again] has allowed, so that a run that resumes this one need not say it.
func (p *run) allowRepeats() error {
	for _, name := range p.repeated {
		if err := home.CreateFile(filepath.Join(p.Dir, againPrefix+name), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}
