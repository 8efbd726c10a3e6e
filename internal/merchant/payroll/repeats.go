package payroll

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	// recentDays is how long a payroll's rows are refused under any other name. It outlasts a holiday between a failed run
	// and its repeat, and ends before next month's wages, even early ones (journal/payrolls.md).
	recentDays = 20
	recentMs   = recentDays * 24 * 60 * 60 * 1000
	// againPrefix and another payroll's name make that of an empty file, which says that this one may pay the same rows.
	againPrefix = "again-"
)

// checkRepeats keeps a mistyped name from paying a file twice. It compares the rows that are due with the payer's other
// recent payrolls. One row in common is enough, since the other run may have been killed after one, and the file edited since.
func (p *run) checkRepeats(nowMs uint64) error {
	due := slices.DeleteFunc(slices.Clone(p.Rows), func(row Row) bool { return !row.isDue() })
	others, err := os.ReadDir(filepath.Dir(p.Dir))
	if err != nil || len(due) == 0 {
		return err
	}
	var doubts []string
	for _, other := range others {
		name := other.Name()
		if _, err := os.Stat(filepath.Join(p.Dir, againPrefix+name)); err == nil || !other.IsDir() || name == filepath.Base(p.Dir) {
			continue
		}
		if doubt := p.compare(due, name, nowMs); doubt != "" {
			doubts, p.repeated = append(doubts, doubt), append(p.repeated, name)
		}
	}
	if len(doubts) == 0 || p.Again {
		return nil
	}
	return fmt.Errorf("this could pay someone twice, so nothing was signed:\n  %s\n"+
		"To go on with that payroll, give --name %s. To pay these rows as well, give --again", strings.Join(doubts, "\n  "), p.repeated[0])
}

// compare says how the payroll of that name may have paid some of the rows, or nothing if it has not.
func (p *run) compare(rows []Row, name string, nowMs uint64) (doubt string) {
	theirs, err := readRecord(filepath.Join(filepath.Dir(p.Dir), name), p.Chain.ChainID(), p.Signer.Address(), nowMs-min(nowMs, recentMs))
	if err != nil {
		return fmt.Sprintf("the record of the payroll %s is damaged: %v", name, err)
	}
	matchBy(sameButForMemo, rows, theirs)
	shared := slices.DeleteFunc(slices.Clone(rows), Row.isDue)
	if len(shared) == 0 {
		return ""
	}
	return fmt.Sprintf("in the last %d days the payroll %s has paid, or may have paid, %d of these rows, such as line %d (%s to %s)",
		recentDays, name, len(shared), shared[0].Line, p.Currency.Format(shared[0].Amount), shared[0].Payee)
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
