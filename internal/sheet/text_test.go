package sheet

import "testing"

func TestNoTextBecomesAFormulaWhereverARowIsSplit(t *testing.T) {
	for given, want := range map[string]string{
		"=1+1": "'=1+1", "\t@a": " '@a", "a;-1,+2": "a;'-1,'+2", `a,"=1`: `a,"'=1`, "\u3000＝1": "\u3000'＝1",
		"a\r\n=1": "a  =1", "\x1b[2J\xff": " [2J\ufffd", "a-b, c=d": "a-b, c=d",
	} {
		if got := Text([]byte(given)); got != want {
			t.Errorf("%q became %q, and not %q", given, got, want)
		}
	}
}
