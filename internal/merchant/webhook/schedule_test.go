package webhook

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// waitsBehind returns an error if a sound account has to wait for some whose handlers hang at the same URL.
// Each of those has been tried a number of times before.
func waitsBehind(hung, tries int) error {
	var s schedule
	shared := &endpoint{server: new(server)}
	accounts := make([]*account, hung)
	for i := range accounts {
		accounts[i] = &account{endpoint: shared}
		for range tries {
			s.line(accounts[i])
			s.finish(result{account: s.start(), refusal: io.EOF})
		}
	}
	for _, a := range accounts {
		s.line(a)
	}
	for s.start() != nil {
	}
	sound := &account{endpoint: shared}
	if s.wake(sound); s.start() != sound {
		return errors.New("the sound account waits for an attempt to time out")
	}
	return nil
}

func TestAccountsThatAreBeingRetriedHoldUpNoOtherAtTheirURL(t *testing.T) {
	for _, c := range []struct{ hung, tries int }{{1, 0}, {1, 1}, {1, 3}, {100, 1}} {
		if err := waitsBehind(c.hung, c.tries); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAnAccountThatIsTakenAgainLeavesTheRetries(t *testing.T) {
	var s schedule
	shared := &endpoint{server: new(server)}
	hung, mended := &account{endpoint: shared}, &account{endpoint: shared}
	try := func(a *account, refusal error) {
		s.line(a)
		s.finish(result{account: s.start(), refusal: refusal})
	}
	try(mended, io.EOF)
	try(mended, nil)
	try(hung, io.EOF)
	try(hung, io.EOF)
	s.line(hung)
	s.start()
	if s.wake(mended); s.start() != mended {
		t.Error("it waits behind the one that hangs")
	}
}

func TestKnownIssueASoundAccountWaitsBehindFirstAttemptsThatHangAtItsURL(t *testing.T) {
	if err := waitsBehind(endpointAttemptsMax-1, 0); err != nil {
		t.Fatalf("control, with a place left: %v", err)
	}
	knownissue.Shows(t, waitsBehind(endpointAttemptsMax, 0))
}

func TestAURLThatHasTakenARetryDoesNotWaitBehindDeadOnes(t *testing.T) {
	var s schedule
	try := func(a *account, refusal error) {
		s.line(a)
		s.finish(result{account: s.start(), refusal: refusal})
	}
	mended, dead := &account{endpoint: &endpoint{server: new(server)}}, make([]*account, failingAttemptsMax)
	try(mended, io.EOF)
	try(mended, nil)
	for i := range dead {
		dead[i] = &account{endpoint: &endpoint{server: new(server)}}
		try(dead[i], io.EOF)
	}
	for _, a := range dead {
		s.line(a)
	}
	for s.start() != nil {
	}
	if s.wake(mended); s.start() != mended {
		t.Error("it waits for a dead URL's attempt to time out")
	}
}

func TestRetriesAtAURLThatWorksDoNotGoOneByOne(t *testing.T) {
	for works, want := range map[bool]int{false: 1, true: endpointAttemptsMax} {
		var s schedule
		shared := &endpoint{server: new(server)}
		try := func(a *account, refusal error) {
			s.line(a)
			s.finish(result{account: s.start(), refusal: refusal})
		}
		hung := make([]*account, 24)
		for i := range hung {
			hung[i] = &account{endpoint: shared}
			try(hung[i], io.EOF)
		}
		for _, a := range hung {
			s.line(a)
		}
		s.start()
		if works {
			try(&account{endpoint: shared}, nil)
		}
		started := 1
		for ; s.start() != nil; started++ {
		}
		if started != want {
			t.Errorf("%d retries are under way at a URL that works: %t", started, works)
		}
	}
}

func TestKnownIssueRetriesAtAURLThatTakesNothingAreOverFiveMinutesApart(t *testing.T) {
	const timeout, promised = 15 * time.Second, 5 * time.Minute
	round := func(hung int) error {
		var s schedule
		shared := &endpoint{server: new(server)}
		accounts := make([]*account, hung)
		for i := range accounts {
			accounts[i] = &account{endpoint: shared}
			s.line(accounts[i])
			s.finish(result{account: s.start(), refusal: io.EOF})
		}
		for _, a := range accounts {
			s.line(a)
		}
		for took := time.Duration(0); took <= promised; took += timeout {
			var tried []*account
			for a := s.start(); a != nil; a = s.start() {
				tried = append(tried, a)
			}
			if len(tried) == 0 {
				return nil
			}
			for _, a := range tried {
				s.finish(result{account: a, refusal: io.EOF})
			}
		}
		return errors.New("one retry of each takes over five minutes")
	}
	if err := round(20); err != nil {
		t.Fatalf("control: %v", err)
	}
	knownissue.Shows(t, round(24))
}
