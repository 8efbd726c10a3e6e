package balances

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

var zeroFractionPattern = regexp.MustCompile(`^(\d+)\.0{1,2}$`)

// parse turns a block's text into its entries.
func (l *layout) parse(b *block, found *sheet.Faults) {
	b.entries = b.entries[:0]
	for line, row := range l.Rows(b.text, b.linesBefore, found) {
		key, accountErr := l.parseAccount(row.Cell(l.account))
		balance, balanceErr := l.parseBalance(row.Cell(l.balance))
		if err := cmp.Or(accountErr, balanceErr, l.checkNotSplit(row), l.checkUnit(row)); err != nil {
			found.Add(line, err)
			continue
		}
		b.entries = binary.LittleEndian.AppendUint64(append(b.entries, key[:]...), uint64(balance))
		b.entries = binary.LittleEndian.AppendUint64(b.entries, line)
	}
}

// checkNotSplit refuses a row that may have left a column out and made up for it with a comma in its balance.
func (l *layout) checkNotSplit(row sheet.Row) error {
	before := l.balance - 1
	if l.unchecked && len(row) > 2 && (l.MayBeSplit(row, l.balance) || before != l.account && l.MayBeSplit(row, before)) {
		return errors.New("a comma may have split the balance; if the number beside it is a column of its own, give the total as --supply")
	}
	return nil
}

// checkUnit refuses a row in which another cell says what the balance counts, unless the balance agrees. A bare number counts
// the smallest units, so 1250 beside LAR would open as 12.50 LAR, and a spreadsheet's own total would not show that.
func (l *layout) checkUnit(row sheet.Row) error {
	c := l.currency
	for column := range row {
		if column == l.account || column == l.balance {
			continue
		}
		cell := row.Cell(column)
		if c != nil && strings.EqualFold(cell, c.Unit) {
			if c.Decimals > 0 && !strings.HasSuffix(row.Cell(l.balance), c.Unit) {
				return fmt.Errorf("the cell %q suggests whole %s, but a bare number counts the smallest units; "+
					"delete its column, and give those or write each balance like %q", cell, c.Unit, c.Format(1250))
			}
		} else if cell != "" && slices.Contains(l.units, column) {
			return fmt.Errorf("the balance may be in %.24q, which is not the unit that --unit names; "+
				"convert it to the smallest unit, and delete the column %.40q", cell, l.Header.Cell(column))
		}
	}
	return nil
}

var stakingKey = state.KeyOf(ledger.StakingAccount)

func (l *layout) parseAccount(text string) (key state.Key, err error) {
	isHex := false
	if len(text) == hex.EncodedLen(len(key)) && text[0] != 'l' {
		var digits [2 * len(key)]byte
		copy(digits[:], text)
		_, err := hex.Decode(key[:], digits[:])
		isHex = err == nil
	}
	switch {
	case text == "":
		return key, errors.New("the address is missing")
	case isHex && !l.hasKeys:
		return key, fmt.Errorf("%s is no address; write a public key as larch1…, and keep the heading %s above the keys of an export", text, keyHeading)
	case !isHex:
		address, err := ledger.ParseAddress(text)
		if err != nil {
			return key, fmt.Errorf("%.80q: %w", text, err)
		} else if address == (ledger.Address{}) {
			return key, errors.New("anyone can spend from the zero address")
		}
		key = state.KeyOf(address)
	}
	if key == stakingKey {
		return key, errors.New("the staking account must start empty; give each stake to its owner")
	}
	return key, nil
}

func (l *layout) parseBalance(text string) (ledger.Amount, error) {
	if whole, err := strconv.ParseUint(text, 10, 64); err == nil {
		return ledger.Amount(whole), nil
	}
	hasDecimals := l.currency != nil && l.currency.Decimals > 0
	text, err := sheet.Number("balance", text, "")
	switch {
	case err != nil:
		return 0, err
	case text == "":
		return 0, errors.New("the balance is missing")
	case !hasDecimals:
		text = zeroFractionPattern.ReplaceAllString(text, "$1")
	}
	return l.currency.Parse(text)
}
