package statement

import (
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	ofxHeader = xml.Header + `<?OFX OFXHEADER="200" VERSION="220" SECURITY="NONE" OLDFILEUID="NONE" NEWFILEUID="NONE"?>`
	// OFX has room for only so many characters of an account's number, of the other party's name, and of a memo.
	ofxAccountMax, ofxNameMax, ofxMemoMax = 22, 32, 255
)

type ofxStatus struct {
	Code     int    `xml:"CODE"`
	Severity string `xml:"SEVERITY"`
}

type ofxFile struct {
	XMLName      xml.Name     `xml:"OFX"`
	SignOnStatus ofxStatus    `xml:"SIGNONMSGSRSV1>SONRS>STATUS"`
	Made         string       `xml:"SIGNONMSGSRSV1>SONRS>DTSERVER"`
	Language     string       `xml:"SIGNONMSGSRSV1>SONRS>LANGUAGE"`
	Request      int          `xml:"BANKMSGSRSV1>STMTTRNRS>TRNUID"`
	Status       ofxStatus    `xml:"BANKMSGSRSV1>STMTTRNRS>STATUS"`
	Statement    ofxStatement `xml:"BANKMSGSRSV1>STMTTRNRS>STMTRS"`
}

type ofxStatement struct {
	Currency    string       `xml:"CURDEF"`
	Bank        string       `xml:"BANKACCTFROM>BANKID"`
	Account     string       `xml:"BANKACCTFROM>ACCTID"`
	AccountType string       `xml:"BANKACCTFROM>ACCTTYPE"`
	From        string       `xml:"BANKTRANLIST>DTSTART"`
	Until       string       `xml:"BANKTRANLIST>DTEND"`
	Postings    []ofxPosting `xml:"BANKTRANLIST>STMTTRN"`
	Balance     string       `xml:"LEDGERBAL>BALAMT"`
	BalanceAt   string       `xml:"LEDGERBAL>DTASOF"`
}

type ofxPosting struct {
	Type   string `xml:"TRNTYPE"`
	At     string `xml:"DTPOSTED"`
	Amount string `xml:"TRNAMT"`
	Entry  string `xml:"FITID"`
	Order  string `xml:"REFNUM,omitempty"`
	Name   string `xml:"NAME,omitempty"`
	Memo   string `xml:"MEMO,omitempty"`
}

// WriteOFX writes a bank statement in Open Financial Exchange 2.2.
func (s *Statement) WriteOFX(out io.Writer, l Locale) error {
	until, success := ofxTime(l.time(s.Closing.Block.TimeMs)), ofxStatus{Severity: "INFO"}
	statement := ofxStatement{
		Bank: "LARCHMONT", Account: fmt.Sprintf("%.*s", ofxAccountMax, s.Opening.Address), AccountType: "CHECKING",
		From: ofxTime(l.time(s.Opening.Block.TimeMs)), Until: until, BalanceAt: until,
	}
	if statement.Balance, statement.Currency = l.money(s.Closing.Balance); len(statement.Currency) != 3 {
		return errors.New("OFX needs a network file that names a currency of three letters; give --format books instead")
	}
	for m := range s.Movements() {
		kind := "CREDIT"
		if m.Kind == rest.MovementFee {
			kind = "FEE"
		} else if m.Amount.Debit {
			kind = "DEBIT"
		}
		statement.Postings = append(statement.Postings, ofxPosting{
			Type: kind, At: ofxTime(m.Time.In(l.Zone)), Amount: l.signed(m.Amount), Entry: m.Key, Order: hex.EncodeToString(orderOf(&m)),
			Name: fmt.Sprintf("%.*s", ofxNameMax, optional(m.Counterparty)), Memo: fmt.Sprintf("%.*s", ofxMemoMax, describe(m.Sale, sheet.Text(m.Memo))),
		})
	}
	return writeXML(out, ofxHeader+"\n", ofxFile{SignOnStatus: success, Made: until, Language: "ENG", Status: success, Statement: statement})
}

func writeXML(out io.Writer, header string, document any) error {
	_, unbegun := io.WriteString(out, header)
	encoder := xml.NewEncoder(out)
	encoder.Indent("", " ")
	unwritten := encoder.Encode(document)
	_, unended := io.WriteString(out, "\n")
	return cmp.Or(unbegun, unwritten, unended)
}

// ofxTime gives the zone's offset in hours. Importers disagree on how to read a fraction of one, but not on the local day.
func ofxTime(at time.Time) string {
	_, offset := at.Zone()
	return fmt.Sprintf("%s[%+.4g]", at.Format("20060102150405.000"), float64(offset)/time.Hour.Seconds())
}
