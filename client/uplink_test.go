package client

import (
	"sync"
	"testing"
	"time"
)

// Before the handoff every batch of a payroll stays open, and asks each node again and again.
func TestAThousandBatchesThatWaitForOneNodeAreAdmittedWithoutSpinning(t *testing.T) {
	u := newUplink([]Node{{}})
	batch := func() (members []*payment) {
		for range batchTransfers {
			members = append(members, &payment{sent: true})
		}
		return members
	}
	holder, _ := u.admit(0, batch())
	var calls sync.WaitGroup
	for range 1000 {
		members := batch()
		calls.Go(func() {
			call, _ := u.admit(0, members)
			call.end(errLegacy) // An error, so that the window does not grow.
		})
	}
	admitted := make(chan struct{})
	go func() {
		calls.Wait()
		close(admitted)
	}()
	time.Sleep(100 * time.Millisecond)
	holder.end(errLegacy)
	select {
	case <-admitted:
	case <-time.After(30 * time.Second):
		t.Fatal("they still wait")
	}
}
