package engineapi

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestAReportIsReadAsTheStandardLibraryWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, _, err := encode(&configurationExchange{Report: rapid.Make[Report]().Draw(t, "report")})
		var got, want configurationExchange
		if err := errors.Join(err, decode(data, &got), json.Unmarshal(data, &want)); err != nil {
			t.Fatal(err)
		}
		if clear(data); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}
