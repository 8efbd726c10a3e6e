package record

import "fmt"

// Step is a step of a bundle, as the API writes it. Hold, Reference and Sale are hex.
type Step struct {
	Kind       string `json:"kind"`
	From       string `json:"from"`
	To         string `json:"to"`
	Amount     uint64 `json:"amount,string"`
	DeadlineMs int64  `json:"deadline_ms,omitempty"`
	Hold       string `json:"hold,omitempty"`
	Held       uint64 `json:"held,omitempty,string"`
	Reference  string `json:"reference,omitempty"`
	Sale       string `json:"sale,omitempty"`
	SaleStep   uint8  `json:"sale_step,omitempty"`
	Grant      *Grant `json:"grant,omitempty"`
	Under      *Grant `json:"under,omitempty"`
	Period     uint32 `json:"period,omitempty"`
}

// Owner is the account in whose name the step is taken.
func (s *Step) Owner() string {
	if s.Kind == "capture" || s.Kind == "release" {
		return s.To
	}
	return s.From
}

// Grant is the terms of a grant, as the API writes them.
type Grant struct {
	Keys      []string `json:"keys"`
	Threshold uint8    `json:"threshold"`
	Reference string   `json:"reference,omitempty"`
	Kinds     []string `json:"kinds,omitempty"`
	Party     string   `json:"party,omitempty"`
	Limit     uint64   `json:"limit,omitempty,string"`
	StartMs   int64    `json:"start_ms,omitempty"`
	PeriodMs  int64    `json:"period_ms,omitempty"`
	Periods   uint32   `json:"periods,omitempty"`
}

// String has every field, so equal steps print alike.
func (g *Grant) String() string {
	if g == nil {
		return ""
	}
	return fmt.Sprint(*g)
}

// Bundle is what a transfer may have in place of a payee and an amount.
type Bundle struct {
	Steps []Step `json:"steps"`
	// Signatures are hex.
	Signatures []string `json:"signatures"`
}
