package admin

import "net/http"

// Adoption answers GET /v1/adoption, which `validator adopt` asks of a node or a signer.
type Adoption struct {
	// Refusal says why keys with no signing record must not be adopted now. It is empty if they may be.
	Refusal string `json:"refusal"`
}

// Serve writes the answer.
func (a Adoption) Serve(w http.ResponseWriter) { writeJSON(w, a) }

func serveAdoption(w http.ResponseWriter, _ *http.Request, now *Snapshot) {
	Adoption{Refusal: now.Chain.NoAdoption}.Serve(w)
}
