package record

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
}

// Bundle is what a transfer may have in place of a payee and an amount.
type Bundle struct {
	Steps []Step `json:"steps"`
	// Signatures are hex.
	Signatures []string `json:"signatures"`
}
