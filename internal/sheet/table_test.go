package sheet

import (
	"strings"
	"testing"
)

func tableOf(t *testing.T, text string) *Table {
	t.Helper()
	table, err := FindTable([]byte(text), func(Row) bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestOnlyAHeaderExcusesAColumnThatTheFirstRowLeavesEmpty(t *testing.T) {
	for text, want := range map[string]string{
		"larch1a,,1001\nlarch1b,500,1002":            "line 2: it fills a column",
		",larch1a,1001\n500,larch1b,1002":            "line 2: it fills a column",
		"1001; ;larch1a\n1002;500;larch1b":           "line 2: it fills a column",
		",balance,\nlarch1a,,1001\nlarch1b,500,1002": "line 3: it fills a column",
		"Amounts,,\n1001,,larch1a\n1002,500,larch1b": "line 3: it fills a column",
		"larch1a,1001,\nlarch1b,1002,500":            "line 2: it has more cells",
		",larch1a,,5\n,larch1b, ,7":                  "",
		",address,balance\n,larch1a,5\n2,larch1b,7":  "",
	} {
		var found Faults
		rows := 0
		for range tableOf(t, text).Rows([]byte(text), 0, &found) {
			rows++
		}
		if err := found.Err(); (rows == 2) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %d rows and %v", text, want, rows, err)
		}
	}
}

func TestANumberMayBeSplitWhateverFollowsIt(t *testing.T) {
	table := tableOf(t, "larch1a,1")
	for want, cells := range map[bool][]string{
		true: {
			"250", "250.00 DEV", "250.00\u00a0DEV", "250.00  DEV", "250.00\tDEV", "250.00 dev", "250.-", "250.", "250/-",
			"50 €", "50€", "5k", "25E+06", "250.00 DEV for week 3", "250 net\nof tax", "250.00;Q1", "250.00/wk3", "250;Q1", "250(Q1)",
		},
		false: {"", "May", "week 3", "1041", "2027 bonus", "2027-01-31", "31.01.2027", "1/31/2027", "12:30", "3fa1c09b5e2d48a6"},
	} {
		for _, next := range cells {
			if got := table.MayBeSplit(Row{"1", next}, 0); got != want {
				t.Errorf("1 and %q: %v", next, got)
			}
			if table.MayBeSplit(Row{"1.00", next}, 0) {
				t.Errorf("1.00 goes on with %q", next)
			}
		}
	}
}
