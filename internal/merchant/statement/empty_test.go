package statement

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAnEmptyPeriodHasAListOfRowsInJSON(t *testing.T) {
	s, err := fetch(t, seconds(2, 2), 0, node{})
	if err != nil {
		t.Fatal(err)
	}
	if text, err := json.Marshal(s); err != nil || !strings.Contains(string(text), `"rows":[]`) {
		t.Errorf("%s, %v", text, err)
	}
}
