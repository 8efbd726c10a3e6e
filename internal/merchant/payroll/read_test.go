package payroll

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var (
	lar      = &network.Currency{Unit: "LAR", Decimals: 2}
	ann, bob = ledger.Address{1}, ledger.Address{2}
	spell    = strings.NewReplacer("@A", ann.String(), "@B", bob.String()).Replace
)

// readText gives the flag that a refusal of other columns advises, as a user would who finds them harmless.
func readText(text string, amounts Amounts) string {
	got := readIgnoring(text, amounts)
	if _, flag, found := strings.Cut(got, "give --ignore '"); found {
		ignore, _ := csv.NewReader(strings.NewReader(strings.TrimSuffix(flag, "'"))).Read()
		return readIgnoring(text, amounts, ignore...)
	}
	return got
}

func readIgnoring(text string, amounts Amounts, ignore ...string) string {
	rows, err := Read(strings.NewReader(spell(text)), amounts, ignore...)
	if err != nil {
		return err.Error()
	}
	var read []string
	for _, row := range rows {
		read = append(read, fmt.Sprintf("%s=%s%s", row.Payee, row.Amount, row.Memo))
	}
	return strings.Join(read, " ")
}

func TestEveryWayOfSavingAPayrollGivesTheSameRows(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(spell("Address\tAmount LAR\r\n@A\t1234.5\r\n@B\t12\r\n"))
	for text, amounts := range map[string]Amounts{
		"address,amount (LAR)\n@A,1234.50\n@B,12.00\n":                                     {},
		"\ufeffName,Address,Amount (LAR)\r\nZo\xeb,@A,\"1,234.50\"\r\n,,\r\nBob,@B,12\r\n": {},
		"sep=;\nLöhne;31.01.2027\n;\nAdresse;Betrag (LAR)\n@A;1.234,50\n@B;12,00\n":        {},
		"@A;1\u202f234,5\u00a0LAR\r@B;LAR 12\r":                                            {},
		"amount_minor,address\n123450.00,@A\n1200,@B":                                      {},
		utf16:                    {},
		"@A,1234.5\n@B,12":       {Unit: "LAR"},
		"@A;123.450\n@B;1.200":   {Unit: "minor", DecimalMark: ","},
		"@A;1234.500\n@B;12.000": {Unit: "lar", DecimalMark: "."},
	} {
		amounts.Currency = lar
		if got := readText(text, amounts); got != spell("@A=123450 @B=1200") {
			t.Errorf("%q: %s", text, got)
		}
	}
	if got := readText("address,amount,note,Memo\n@A,5,private,May", Amounts{}); got != spell("@A=5May") {
		t.Errorf("with no currency: %s", got)
	}
}

func TestEachFaultOrAmbiguityIsNamedWithItsLine(t *testing.T) {
	const head = "address,amount (LAR),memo,reference\n@A,1,,\n"
	for text, want := range map[string]string{
		"@A,12\n@B,12.50":     "line 1: nothing says what the amounts count",
		"@A,12 LAR\n@B,12.50": "line 2: nothing says what the amounts count",
		"@A,12,50":            "line 1: no one cell is clearly the amount",
		"address,gross amount,net amount\n@A,2,1":       "line 2: no one cell is clearly the amount",
		"address,amount (LAR '000)\n@A,1":               "scaled",
		"address,LAR (minor units)\n@A,1":               "also said to be in minor",
		"address,amount minor\n@A,1.5":                  "line 2: bad amount",
		"address,amount LAR\n#N/A,#N/A\n@A,1":           `line 2: "#N/A"`,
		head + "@B,1.250":                               "line 3: the amount 1.250 could have thousands or decimals",
		head + "@B,1.2501":                              "at most 2 decimals",
		head + "@B,12,50,,":                             "line 3: it has more cells",
		head + "@B,1.2E+15":                             "line 3: a spreadsheet has rounded",
		head + "@B,$5":                                  `line 3: the amount "$5" is not a number`,
		head + "@B,-5":                                  `line 3: the amount "-5" is not a number`,
		head + "@B,0\n\n,1\n":                           "line 3: the amount is 0; delete the row if nothing is due\n  line 5: the address is missing",
		head + "@B,1,Zo\xeb":                            "not in UTF-8",
		head + "@B,1,,EMP-1":                            "to leave the column out, give --ignore reference",
		head + "@B,1,\"x\n@A,1,y\"":                     "line 3: a cell has swallowed",
		"address,referrer,amount (LAR)\n,@A,5\n@A,@B,7": "line 2: ",
		head + "@B,184467440737095516.15":               "line 3: the amounts up to here",
		ledger.StakingAccount.String() + ",1":           "is lost",
		"PK\x03\x04":                                    "save a spreadsheet as CSV",
	} {
		if got := readText(text, Amounts{Currency: lar}); !strings.Contains(got, want) {
			t.Errorf("%q: want %q, got %s", text, want, got)
		}
	}
}

// Each of these could be read, and would then pay someone too much or nothing.
func TestAFileThatSaysSomethingElseOfItsAmountsIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"Name;Address;Gross amount (LAR);Tax;Net pay\nAnn;@A;30;10;20": `has the word "gross"`,
		"Address;Pay;Amount, year to date\n@A;3;36":                    `has the word "year"`,
		"Name;Address;Amount (LAR cents)\nAnn;@A;1250":                 `has the word "cents"`,
		"Adresse;Betrag (JPY)\n@A;1500":                                `has the word "jpy"`,
		"Address;Amount (¢)\n@A;14":                                    `has the word "¢"`,
		"Address;€\n@A;14":                                             `has the word "€"`,
		"Name;Address;Amount %\nAnn;@A;14":                             `has the word "%"`,
		"Address;Amount (1/100)\n@A;14":                                `has the word "1/100"`,
		"Address;Tax (LAR)\n@A;14":                                     `has the word "tax"`,
		"Adresse;Steuer\n@A;14":                                        `has the word "steuer"`,
		",Amount (cents)\n@A,1250":                                     `has the word "cents"`,
		"Gross amount;\n12;@A":                                         `has the word "gross"`,
		"Wallet;Salary\n;LAR 500\n@A;LAR 12":                           "line 2: the address is missing",
		"Amounts to pay,,,\n1041,Ann,@A,12":                            "no one cell is clearly the amount",
		"Address;Cents\n@A;14":                                         `has the word "cents"`,
		"Address;JPY amount\n@A;1500":                                  `has the word "jpy"`,
		"Employee number;Address\n1041;@A":                             `has the word "employee"`,
		"Address;Amount;Currency\n@A;12;lar\n@B;1500;JPY":              `corrected:` + "\n" + `  line 3: its currency is "JPY"`,
		"Address;Amount\n@A;12.50\n@B;1.250":                           `line 2: the amount 12.50 does not have "," as its decimal mark`,
		"address,amount,memo\n@A,1,May\n@B,12,50":                      "corrected:\n  line 3: 12,50 could be one amount",
		"address,amount,remarks\n@A,7,\n@B,1,250":                      "line 3: 1,250 could be one amount",
		"address,amount,remarks,memo\n@A,1,500,May":                    "line 2: 1,500 could be one amount",
		"address,amount,memo\n@A,1,250.50":                             "line 2: 1,250.50 could be one amount",
		"Wallet;Amount\nto come;LAR 12\n@B;LAR 15":                     `line 2: "to come"`,
	} {
		if got := readText(text, Amounts{Currency: lar, Unit: "LAR", DecimalMark: ","}); !strings.Contains(got, want) {
			t.Errorf("%q: want %q, got %s", text, want, got)
		}
	}
	if got := readText("No;Address;Gross;Net amount in LAR;Currency\n7;@A;3;2;LAR", Amounts{Currency: lar}); got != spell("@A=200") {
		t.Error(got)
	}
}

func TestAnAmountInQuotationMarksIsNotSplit(t *testing.T) {
	for _, text := range []string{"address,amount\n@A,\"1250,50\"", "address,amount\n@A,\"1.250,50\"", "address,amount,note\n@A,\"1250,50\",Wages"} {
		if got := readText(text, Amounts{Currency: lar, Unit: "LAR"}); got != spell("@A=125050") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestANumberAfterTheAmountIsRefusedOnlyIfItCouldBePartOfIt(t *testing.T) {
	for text, want := range map[string]string{
		"address,amount,Employee No.\n@A,1250,17\n@B,12,104":       "line 3: 12,104 could be one amount",
		"address,amount,Employee No.\n@A,1250.00,17\n@B,12.00,104": "@A=125000 @B=1200",
		"Employee No.,address,amount\n17,@A,1250\n104,@B,12":       "@A=125000 @B=1200",
		"address,dept,amount\n@A,7,1250\n@B,12,50":                 "corrected:\n  line 3: 12,50 could be one amount",
		"address,note,amount\n@A,1,250.00":                         "line 2: 1,250.00 could be one amount",
		"address,note,amount\n@A,week 1,250\n@B,7,12.50":           "@A=25000 @B=1250",
		"address,amount,ref,name\n@A,1,250,Ann":                    "line 2: 1,250 could be one amount",
		"address,amount,grade\n@A,1250.00,17\n@B,12.5,104":         "@A=125000 @B=1250",
		"address,amount,grade\n@A,1250,1041":                       "@A=125000",
		"address,amount,ref\n@A,7,\n@B,12,50":                      "line 3: 12,50 could be one amount",
		"address,amount,ref,name\n@A,7,1,Ann\n@B,12,50":            "line 3: 12,50 could be one amount",
		"address,amount,ref\n@A,7,1\n@B,12,50,2":                   "line 3: it has more cells",
		"address,amount,note\n@A,1.250,50":                         "line 2: 1.250,50 could be one amount",
		"address,amount,note\n@A,12,50 ":                           "could be one amount",
	} {
		if got := readText(text, Amounts{Currency: lar, Unit: "LAR"}); got != spell(want) && (want[0] == '@' || !strings.Contains(got, want)) {
			t.Errorf("%q: want %q, got %s", text, want, got)
		}
	}
}

func TestACommaMaySplitOffAsManyDigitsAsTheCurrencyHasDecimals(t *testing.T) {
	fine := *lar
	fine.Decimals = 6
	for cells, want := range map[string]string{
		"12,5000": "could be one amount", "12,500001 LAR": "could be one amount", "12,5000001": "=12000000",
	} {
		if got := readText("address,amount,memo\n@A,"+cells, Amounts{Currency: &fine, Unit: "LAR"}); !strings.Contains(got, want) {
			t.Errorf("%s: want %q, got %s", cells, want, got)
		}
	}
}

func TestEveryColumnThatIsNotReadIsRefusedUntilItIsNamed(t *testing.T) {
	for text, flag := range map[string]string{
		"Amount;Unit\n@A;12;EUR/month":          "Unit",
		"Amount;Currency code\n@A;12;EUR":       "Currency code",
		"Amount;Currency;Unit\n@A;12;LAR;cents": "Unit",
		"Amount;Währung;Name\n@A;12;EUR;Ann":    "Währung,Name",
		"Amount;all in cents\n@A;12;":           "all in cents",
		"Amount;;Memo\n@A;12;EUR;":              "#3",
		"Amount;Name, first\n@A;12;Ann":         `"Name, first"`,
		"Amount;\"Paid\nin cash\"\n@A;12;yes":   "#3",
	} {
		amounts := Amounts{Currency: lar, Unit: "LAR"}
		if got := readIgnoring("Address;"+text, amounts); !strings.HasSuffix(got, "give --ignore '"+flag+"'") {
			t.Errorf("%q: %s", text, got)
		} else if got := readText("Address;"+text, amounts); got != spell("@A=1200") {
			t.Errorf("%q with that flag: %s", text, got)
		}
	}
}

func TestIgnoreNamesColumnsOneByOne(t *testing.T) {
	const text = "Address;Amount;Name;Unit;Memo\n@A;12;Ann;;private\n@B;1;Bob;EUR;"
	for ignore, want := range map[string]string{
		"name": `"Unit", which holds "EUR"`, "NAME,#4": "@A=1200private @B=100", "name,unit,memo": "@A=1200 @B=100",
		"name,unit,address": "has the payees", "name,unit,amount": "no one cell is clearly the amount",
	} {
		if got := readIgnoring(text, Amounts{Currency: lar, Unit: "LAR"}, strings.Split(ignore, ",")...); !strings.Contains(got, spell(want)) {
			t.Errorf("--ignore %s: %s", ignore, got)
		}
	}
}

func TestAHeadingThatSaysMoreThanWhatItsColumnHoldsIsRefusedUntilItIsNamed(t *testing.T) {
	amounts := Amounts{Currency: lar, Unit: "LAR"}
	for header, flag := range map[string]string{
		"Address (amounts in cents);Amount": "Address (amounts in cents)",
		"Address (¢);Amount":                "Address (¢)",
		"Wallet 1/100;Betrag":               "Wallet 1/100",
		"EUR;Amount":                        "EUR",
		"Address of each who is paid with all sums in cents;Amount": "#1",
		"Address;Amount;Memo (¢)":                                   "Memo (¢)",
		"Address;Amount;Currency €":                                 "Currency €",
		"Address;Amount;Reference 000":                              "Reference 000",
	} {
		if got := readIgnoring(header+"\n@A;12", amounts); !strings.HasSuffix(got, "give --ignore '"+flag+"'") {
			t.Errorf("%q: %s", header, got)
		} else if got := readText(header+"\n@A;12", amounts); got != spell("@A=1200") {
			t.Errorf("%q with that flag: %s", header, got)
		}
	}
	for _, heading := range []string{"Address", "wallet_address", "Payee (Larchmont account)", "Adresse", ""} {
		if got := readIgnoring(heading+";Amount\n@A;12", amounts); got != spell("@A=1200") {
			t.Errorf("%q: %s", heading, got)
		}
	}
}

func TestEveryTitleIsRefusedUntilItIsNamed(t *testing.T) {
	amounts, long := Amounts{Currency: lar, Unit: "LAR"}, strings.Repeat("Wages ", 9)
	for top, flag := range map[string]string{
		"in cents\nAddress;Amount\n":                 "in cents",
		"sep=;\nWages;in cents\n;\nAddress;Amount\n": "Wages in cents",
		"Wages\n;in cents\nAddress;Amount;Name\n":    "Wages,in cents,Name",
		"Wallet;Betrag\nin cents\n":                  "in cents",
		"in cents;\n":                                "in cents",
		"2027;in cents\nAddress;Amount\n":            "2027 in cents",
		"Amount\nin cents\nAddress;Amount\n":         "line 1,in cents",
		"\n" + long + "in cents\nAddress;Amount\n":   "line 2",
	} {
		got := readIgnoring(top+"@A;12", amounts)
		if !strings.Contains(got, `in cents"`) || !strings.HasSuffix(got, "give --ignore '"+flag+"'") {
			t.Errorf("%q: %s", top, got)
		} else if got := readText(top+"@A;12", amounts); got != spell("@A=1200") {
			t.Errorf("%q with that flag: %s", top, got)
		}
	}
	if got := readIgnoring("Wages in cents\nAddress;Amount\n@A;12", amounts, "Wages"); !strings.Contains(got, "line 1, a title") {
		t.Errorf("a title that has changed: %s", got)
	}
	if got := readIgnoring("sep=;\nAddress;Amount\n@A;12", amounts); got != spell("@A=1200") {
		t.Errorf("no title: %s", got)
	}
}
