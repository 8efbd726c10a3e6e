package httpapi

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (s *Server) validatorRoutes() []route {
	const age = "It is this node's word, as of its finalized beacon block of some ten seconds ago."
	return []route{{
		id: "getValidators", method: http.MethodGet, path: "/v1/validators", handle: s.getValidators,
		summary: "List the validators", details: age,
		answers:  ok("The validators.", rest.Validators{}),
		problems: []rest.Code{rest.CodeNoFinalityYet, rest.CodeSyncing},
	}, {
		id: "getValidator", method: http.MethodGet, path: "/v1/validators/{key}", handle: s.getValidator,
		summary: "Look a validator up", details: age,
		parameters: []parameter{{name: "key", in: "path", details: "Its BLS public key.", pattern: "^[0-9a-f]{96}$"}},
		answers:    ok("The validator.", rest.Validator{}),
		problems:   []rest.Code{rest.CodeUnknownValidator, rest.CodeNoFinalityYet, rest.CodeSyncing},
	}, {
		id: "getRollCall", method: http.MethodGet, path: "/v1/roll-call", handle: s.getRollCall,
		summary:  "Add up the stake by network file, release and owner",
		details:  "It is what the validators' nodes have said of themselves. It is given before the beacon chain starts, and in a stall.",
		answers:  ok("The roll call.", rest.RollCall{}),
		problems: []rest.Code{rest.CodeNoFinalityYet, rest.CodeSyncing},
	}}
}

func (s *Server) checkHasValidators() error {
	if settings := s.Chain.Settings(); settings == nil || settings.Beacon == nil {
		return rest.NewProblem(rest.CodeNoFinalityYet, "this node's network file has no beacon chain, and so no validators")
	}
	return nil
}

func (s *Server) getRollCall(w http.ResponseWriter, _ *http.Request) error {
	if err := s.checkHasValidators(); err != nil {
		return err
	}
	contact := s.Contact()
	if contact == nil || !contact.Within(contactAgeMax) || contact.Report.Roll == nil {
		return syncing(readiness.OtherLayer.Because("its consensus process has not called the roll"))
	}
	return writeJSON(w, http.StatusOK, contact.Report.Roll.Tally(s.Files()))
}

// validators returns the consensus process's latest list, for as long as that process keeps up.
func (s *Server) validators() (*rest.Validators, error) {
	if err := s.checkHasValidators(); err != nil {
		return nil, err
	}
	switch contact, now := s.Contact(), s.Chain.Status(); {
	case !now.NamesFinal:
		return nil, syncing(now.Syncing)
	case contact == nil || !contact.Within(contactAgeMax) || contact.Report.Census == nil && contact.Report.Syncing.IsZero():
		return nil, syncing(readiness.OtherLayer.Because("its consensus process has not listed the validators"))
	case !contact.Report.Syncing.IsZero():
		return nil, syncing(contact.Report.Syncing)
	default:
		return contact.Report.Census, nil
	}
}

func (s *Server) getValidators(w http.ResponseWriter, _ *http.Request) error {
	census, err := s.validators()
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, census)
}

func (s *Server) getValidator(w http.ResponseWriter, r *http.Request) error {
	var key bls.PublicKey
	if key.UnmarshalText([]byte(r.PathValue("key"))) != nil {
		return rest.NewProblem(rest.CodeMalformed, "that is not a validator's key; give 96 lower-case hex digits")
	}
	census, err := s.validators()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(census.Validators, func(v rest.Validator) bool { return bytes.Equal(v.Key, key[:]) })
	if i < 0 {
		return rest.NewProblem(rest.CodeUnknownValidator,
			"no validator has this key: its deposit is not final yet, or it has been paid out")
	}
	return writeJSON(w, http.StatusOK, &census.Validators[i])
}
