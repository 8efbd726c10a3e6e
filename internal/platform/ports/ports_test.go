package ports

import (
	"sync"
	"testing"
)

func TestClaimsSideBySideShareNoPortThoughNothingListens(t *testing.T) {
	const run = 5
	var given sync.Map
	var takers sync.WaitGroup
	for range 12 {
		claim := new(Claim)
		t.Cleanup(claim.Release)
		takers.Go(func() {
			for range 2 * (bandPorts / run) {
				first, err := claim.Take(run)
				if err != nil {
					t.Error(err)
					return
				}
				for port := first; port < first+run; port++ {
					if _, twice := given.LoadOrStore(port, true); twice || port%bandPorts == 0 {
						t.Errorf("port %d was already someone's", port)
					}
				}
			}
		})
	}
	takers.Wait()
}
