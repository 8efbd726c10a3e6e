package httpapi

import (
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// trueCause is for operators. The chain can tell only that it hears too little, and this adds why, if the node knows.
func (s *Server) trueCause(why readiness.Reason) readiness.Reason {
	if why.Cause != readiness.Peers {
		return why
	}
	if dispute := s.consensus(s.Contact()).SeriousDispute(); dispute != "" {
		why.Text = "validators disagree on a block: " + dispute
	} else if s.copyOfHome() != nil {
		why.Text += "; " + rest.CopyDetail + ": " + rest.CopyRemedy
	}
	return why
}

// whyUnfit fails the later of two nodes with one peer id. The first stays in service while it is otherwise ready,
// or starting an image of its disk would take both out.
func (s *Server) whyUnfit() readiness.Reason {
	if copied := s.copyOfHome(); copied != nil && !copied.StartedFirst {
		return readiness.Peers.Because(rest.CopyDetail + ": " + rest.CopyRemedy)
	}
	return s.trueCause(s.whyNotReady())
}

func (s *Server) copyOfHome() *rest.Copy {
	if s.Copy == nil {
		return nil
	}
	return s.Copy()
}
