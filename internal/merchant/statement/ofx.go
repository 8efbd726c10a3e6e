package statement

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	ofxHeader = xml.Header + `<?OFX OFXHEADER="200" VERSION="220" SECURITY="NONE" OLDFILEUID="NONE" NEWFILEUID="NONE"?>`
	// OFX has room for only so many characters of an account's number, and of the other party's name.
	ofxAccountMax, ofxNameMax = 22, 32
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
	for _, p := range s.postings(l) {
		kind := "CREDIT"
		if p.kind == kindFee {
			kind = "FEE"
		} else if p.amount[0] == '-' {
			kind = "DEBIT"
		}
		statement.Postings = append(statement.Postings, ofxPosting{kind, ofxTime(p.at), p.amount, p.entry, fmt.Sprintf("%.*s", ofxNameMax, p.counterparty), p.memo})
	}
	text, err := xml.MarshalIndent(ofxFile{SignOnStatus: success, Made: until, Language: "ENG", Status: success, Statement: statement}, "", " ")
	if err == nil {
		_, err = fmt.Fprintf(out, "%s\n%s\n", ofxHeader, text)
	}
	return err
}

// ofxTime gives the zone's offset in hours. Importers disagree on how to read a fraction of one, but not on the local day.
func ofxTime(at time.Time) string {
	_, offset := at.Zone()
	return fmt.Sprintf("%s[%+.4g]", at.Format("20060102150405.000"), float64(offset)/time.Hour.Seconds())
}
