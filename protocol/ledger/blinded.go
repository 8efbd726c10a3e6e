package ledger

// Blinded returns what the consensus layer reads of a payload: all but its transfers, of which only the exits and stays are kept,
// each with its outcome. The word is Ethereum's, for a beacon block whose payload is left with the engine.
//
// The header cannot vouch for a blinded body. So it is believed only from the node's own engine, which has checked the whole.
// A block that miscounts its transfers is returned as it is, since it could not be told from its blinded form.
func (b *Block) Blinded() *Block {
	whole := &b.Body
	if count := len(whole.Transfers); count != int(b.Header.TransferCount) || count != len(whole.Outcomes) {
		return b
	}
	blinded := &Block{Header: b.Header, Body: *whole}
	body := &blinded.Body
	body.Transfers, body.Outcomes = nil, nil
	for i := range whole.Transfers {
		if whole.Transfers[i].IsExitOrStay() {
			body.Transfers, body.Outcomes = append(body.Transfers, whole.Transfers[i]), append(body.Outcomes, whole.Outcomes[i])
		}
	}
	return blinded
}

// IsBlinded reports whether a block, which may be nil, lacks some of the transfers that its header commits to.
func (b *Block) IsBlinded() bool {
	return b != nil && uint32(len(b.Body.Transfers)) < b.Header.TransferCount && b.Body.Hash() != b.Header.BodyHash
}
