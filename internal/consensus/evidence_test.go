package consensus_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestVotesThatAnOperatorHandsInGetTheirSignerSlashedAndForgeriesDoNot(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 3)
		machine := sockets.OrSystem(p2ptest.Sockets())
		client := &http.Client{Transport: &http.Transport{DialContext: machine.DialContext}}
		listener, err := machine.Listen(t.Context(), "tcp", "127.0.0.1:0")
		c.must(err)
		address := listener.Addr().String()
		c.must(listener.Close())
		c.nodes[0].config.Settings.Consensus.AdminListen = address
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)

		call := func(method, path string, body, answer any) (status int) {
			encoded, err := json.Marshal(body)
			c.must(err)
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, bytes.NewReader(encoded))
			c.must(err)
			response, err := client.Do(request)
			c.must(err)
			if answer != nil {
				c.must(json.NewDecoder(response.Body).Decode(answer))
			}
			c.must(response.Body.Close())
			return response.StatusCode
		}
		offender := bls.KeyFromSeed([32]byte{2})
		accuse := func(accused int, genesis network.Beacon) (status int) {
			var evidence admin.Evidence
			for block := range byte(2) {
				statement := beacon.Statement{Kind: beacon.Finalize, Block: wire.Hash{1, block}}
				root := statement.Root(beacon.NewID(c.file.ChainID(), &genesis))
				evidence.Votes = append(evidence.Votes, beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(3, accused), Signature: offender.Sign(root[:])})
			}
			return call(http.MethodPost, "/v1/evidence", evidence, nil)
		}
		genesis, abandoned := *c.file.Beacon(), *c.file.Beacon()
		abandoned.TimeMs--
		if status := accuse(2, abandoned); status != 422 {
			t.Fatalf("votes on an abandoned beacon chain: %d", status)
		}
		if forged, genuine, again := accuse(1, genesis), accuse(2, genesis), accuse(2, genesis); forged != 422 || genuine != 202 || again != 409 {
			t.Fatalf("forged: %d, genuine: %d, repeated: %d", forged, genuine, again)
		}
		p2ptest.Await(t, "the slashing is final", func() bool {
			var record admin.Validator
			call(http.MethodGet, "/v1/validators/"+string(must(offender.PublicKey().MarshalText())), nil, &record)
			return record.Slashed
		})
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// equivocator votes for a second block beside each that it should.
type equivocator struct{ consensus.Outbox }

func (o equivocator) Cast(statement beacon.Statement, except ...bls.PublicKey) {
	o.Outbox.Cast(statement, except...)
	if statement.Kind != beacon.Here {
		statement.Block[0]++
		o.Outbox.Cast(statement, except...)
	}
}

func TestAValidatorThatVotesBothWaysIsSlashedThoughNobodyHandsInEvidence(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 4)
		honest, cheat := c.nodes[:3], c.nodes[3]
		cheat.config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox { return equivocator{inner} }
		c.start(c.nodes...)
		slashed := func(s engineState) bool {
			return slices.ContainsFunc(s.Report.KeyFaults, func(f rest.KeyFault) bool { return f.Fault == rest.KeySlashed })
		}
		c.await("the cheat's own node says that it is slashed", slashed, cheat)
		c.awaitSettling(honest...)
		for _, n := range honest {
			if slashed(n.State()) {
				t.Error("an honest validator was slashed")
			}
		}
	})
}
