package httpapi

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var listedKey = strings.Repeat("00", 48)

// listValidator has the consensus process say, at that time, that there is one.
func (n *node) listValidator(at time.Time, syncing string) {
	one := rest.Validator{Key: make([]byte, 48), Owner: payer, Stake: opening, Stage: "active"}
	census := &rest.Validators{Validators: []rest.Validator{one}}
	roll := rollcall.Take(1, 0, []rollcall.Answer{{Owner: payer, Stake: opening, Settings: wire.Hash{2}, Contact: []byte("me")}})
	n.contact.Store(&engine.Contact{At: at, Report: engineapi.Report{Census: census, Roll: roll, Syncing: readiness.Behind.Because(syncing)}})
}

func TestValidatorsAreServedOnlyWhileTheConsensusProcessKeepsUp(t *testing.T) {
	n, soon := stakedNode(t, nil), time.Now().Add(time.Hour)
	n.get("/v1/validators").wantProblem(503, rest.CodeSyncing)
	n.listValidator(soon, "")
	all, one := decode[rest.Validators](n.get("/v1/validators"), 200), decode[rest.Validator](n.get("/v1/validators/"+listedKey), 200)
	if len(all.Validators) != 1 || one.Stake != opening {
		t.Errorf("%+v, and %+v", all, one)
	}
	n.get("/v1/validators/"+strings.Repeat("11", 48)).wantProblem(404, rest.CodeUnknownValidator)
	n.listValidator(soon, "behind")
	n.get("/v1/validators").wantProblem(503, rest.CodeSyncing)
	n.listValidator(time.Now().Add(-contactAgeMax), "")
	n.get("/v1/validators/"+listedKey).wantProblem(503, rest.CodeSyncing)
	workNode(t, func(o *options) { o.legacy = true }).get("/v1/validators").wantProblem(409, rest.CodeNoFinalityYet)
}

func TestTheRollCallIsServedWhileSyncingButNotWithoutAConsensusProcess(t *testing.T) {
	n := stakedNode(t, nil)
	n.get("/v1/roll-call").wantProblem(503, rest.CodeSyncing)
	n.listValidator(time.Now().Add(time.Hour), "behind")
	if call := decode[rest.RollCall](n.get("/v1/roll-call"), 200); call.WantedFile != "4-day" || len(call.Laggards) != 1 || call.Laggards[0].Contact != "me" {
		t.Errorf("%+v", call)
	}
	n.listValidator(time.Now().Add(-contactAgeMax), "")
	n.get("/v1/roll-call").wantProblem(503, rest.CodeSyncing)
	workNode(t, func(o *options) { o.legacy = true }).get("/v1/roll-call").wantProblem(409, rest.CodeNoFinalityYet)
}
