package statement

import (
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The schema's limits: on an account's id and a line of remittance, in characters, and on an amount's digits.
const (
	camtAccountMax, camtLineMax    = 34, 140
	camtDigitsMax, camtDecimalsMax = 18, 5
)

type camtDocument struct {
	XMLName   xml.Name      `xml:"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08 Document"`
	ID        string        `xml:"BkToCstmrStmt>GrpHdr>MsgId"`
	Made      string        `xml:"BkToCstmrStmt>GrpHdr>CreDtTm"`
	Statement camtStatement `xml:"BkToCstmrStmt>Stmt"`
}

type camtStatement struct {
	ID       string        `xml:"Id"`
	From     string        `xml:"FrToDt>FrDtTm"`
	Until    string        `xml:"FrToDt>ToDtTm"`
	Account  *camtAccount  `xml:"Acct"`
	Balances []camtBalance `xml:"Bal"`
	Entries  []camtEntry   `xml:"Ntry"`
}

// An address is too long for an account's id, which has its beginning. The whole of it is the account's proxy.
type camtAccount struct {
	ID       string `xml:"Id>Othr>Id"`
	Currency string `xml:"Ccy,omitempty"`
	Address  string `xml:"Prxy>Id"`
}

type camtAmount struct {
	Currency string `xml:"Ccy,attr"`
	Number   string `xml:",chardata"`
}

type camtBalance struct {
	Type   string     `xml:"Tp>CdOrPrtry>Cd"`
	Amount camtAmount `xml:"Amt"`
	Side   string     `xml:"CdtDbtInd"`
	At     string     `xml:"Dt>DtTm"`
}

type camtEntry struct {
	Amount  camtAmount  `xml:"Amt"`
	Side    string      `xml:"CdtDbtInd"`
	Status  string      `xml:"Sts>Cd"`
	Booked  string      `xml:"BookgDt>DtTm"`
	Valued  string      `xml:"ValDt>DtTm"`
	Key     string      `xml:"AcctSvcrRef"`
	Kind    string      `xml:"BkTxCd>Prtry>Cd"`
	Details camtDetails `xml:"NtryDtls>TxDtls"`
}

type camtDetails struct {
	Order      string          `xml:"Refs>EndToEndId"`
	Parties    *camtParties    `xml:"RltdPties"`
	Remittance *camtRemittance `xml:"RmtInf"`
	Transfer   string          `xml:"AddtlTxInf,omitempty"`
}

type camtParties struct {
	Debtor   *camtAccount `xml:"DbtrAcct"`
	Creditor *camtAccount `xml:"CdtrAcct"`
}

type camtRemittance struct {
	Lines []string `xml:"Ustrd"`
}

// WriteCamt writes a bank statement in ISO 20022's camt.053.001.08. The same period always gives the same file.
func (s *Statement) WriteCamt(out io.Writer, l Locale) error {
	if l.Currency == nil || len(l.Currency.Unit) != 3 {
		return errors.New("camt.053 needs a network file that names a currency of three letters; give --format books instead")
	}
	c := camtWriter{Locale: l}
	// An importer takes the opening balance's date for the statement's, and the opening block is of the day before.
	openedMs := min(max(s.Opening.Block.TimeMs, uint64(max(s.from.UnixMilli(), 0))), s.Closing.Block.TimeMs)
	opening, closing := c.balance("OPBD", s.Opening.Balance, openedMs), c.balance("CLBD", s.Closing.Balance, s.Closing.Block.TimeMs)
	name := wire.Sum("larchmont/statement/v1", s.Opening.Address[:], s.Opening.Block.Hash[:], s.Closing.Block.Hash[:])
	statement := camtStatement{
		ID: hex.EncodeToString(name[:16]), From: opening.At, Until: closing.At,
		Account: camtAccountOf(s.Opening.Address), Balances: []camtBalance{opening, closing},
	}
	statement.Account.Currency = l.Currency.Unit
	for m := range s.Movements() {
		statement.Entries = append(statement.Entries, c.entry(&m))
	}
	if c.misfit != nil {
		return c.misfit
	}
	return writeXML(out, xml.Header, camtDocument{ID: statement.ID, Made: closing.At, Statement: statement})
}

type camtWriter struct {
	Locale
	misfit error // For an amount that the schema cannot hold, since none may be rounded.
}

func (c *camtWriter) amount(size ledger.Amount) camtAmount {
	number, unit := c.money(size)
	whole, fraction, _ := strings.Cut(number, ".")
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > camtDecimalsMax || len(whole+fraction) > camtDigitsMax {
		c.misfit = fmt.Errorf("camt.053 holds %d digits, %d of them decimals, and so not %s; give --format books instead", camtDigitsMax, camtDecimalsMax, number)
	}
	return camtAmount{Currency: unit, Number: number}
}

func (c *camtWriter) balance(kind string, amount ledger.Amount, atMs uint64) camtBalance {
	return camtBalance{Type: kind, Amount: c.amount(amount), Side: "CRDT", At: c.time(atMs).Format(timeLayout)}
}

func (c *camtWriter) entry(m *rest.Movement) camtEntry {
	at := m.Time.In(c.Zone).Format(timeLayout)
	entry := camtEntry{Amount: c.amount(m.Amount.Size), Side: "CRDT", Status: "BOOK", Booked: at, Valued: at, Key: m.Key, Kind: m.Kind}
	details := &entry.Details
	details.Order, details.Transfer = cmp.Or(hex.EncodeToString(orderOf(m)), "NOTPROVIDED"), optional(m.ID)
	if m.Amount.Debit {
		entry.Side = "DBIT"
	}
	if m.Counterparty != nil && m.Amount.Debit {
		details.Parties = &camtParties{Creditor: camtAccountOf(*m.Counterparty)}
	} else if m.Counterparty != nil {
		details.Parties = &camtParties{Debtor: camtAccountOf(*m.Counterparty)}
	}
	for text := describe(m.Sale, sheet.Text(m.Memo)); text != ""; {
		line := fmt.Sprintf("%.*s", camtLineMax, text)
		details.Remittance = cmp.Or(details.Remittance, new(camtRemittance))
		details.Remittance.Lines = append(details.Remittance.Lines, line)
		text = sheet.Text([]byte(text[len(line):])) // An importer may give each line its own cell.
	}
	return entry
}

func camtAccountOf(address ledger.Address) *camtAccount {
	return &camtAccount{ID: fmt.Sprintf("%.*s", camtAccountMax, address), Address: address.String()}
}
