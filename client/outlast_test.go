package client

import (
	"context"
	"testing"
)

func TestNoCallBeginsForACallerWhoHasGivenUp(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	for _, givenUp := range []bool{false, true} {
		if givenUp {
			giveUp()
		}
		for range 100 {
			calls, release := outlast(ctx)
			ended := calls.Err() != nil
			if release(); ended != givenUp {
				t.Fatalf("given up: %t, but the calls have ended: %t", givenUp, ended)
			}
		}
	}
}
