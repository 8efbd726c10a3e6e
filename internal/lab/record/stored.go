package record

import "fmt"

// stored is a Record as its file holds it. A block names each transfer that this host's
// clients sent by its place in Transfers, since ids and addresses do not compress.
type stored struct {
	*Record
	Blocks []storedBlock `json:"blocks"`
}

type storedBlock struct {
	Block
	Transfers []storedTransfer `json:"transfers,omitempty"`
}

type storedTransfer struct {
	// Included is nil if it agrees in every field with Transfers[Sent].
	*Included
	Sent    int    `json:"sent,omitempty"`
	Outcome string `json:"outcome"`
}

func (t *Transfer) included(outcome string) Included {
	return Included{ID: t.ID, Payer: t.Payer, Payee: t.Payee, Amount: t.Amount, Fee: t.Fee, Outcome: outcome}
}

func pack(r *Record) stored {
	places := make(map[string]int, len(r.Transfers))
	for i := range r.Transfers {
		places[r.Transfers[i].ID] = i
	}
	s := stored{Record: r}
	for _, b := range r.Blocks {
		packed := storedBlock{Block: b}
		for i, in := range b.Transfers {
			t := storedTransfer{Included: &b.Transfers[i], Outcome: in.Outcome}
			if place, sent := places[in.ID]; sent && r.Transfers[place].included(in.Outcome) == in {
				t.Included, t.Sent = nil, place
			}
			packed.Transfers = append(packed.Transfers, t)
		}
		s.Blocks = append(s.Blocks, packed)
	}
	return s
}

func (s stored) unpack() (*Record, error) {
	for _, b := range s.Blocks {
		for _, t := range b.Transfers {
			var in Included
			switch {
			case t.Included != nil:
				in, in.Outcome = *t.Included, t.Outcome
			case t.Sent >= 0 && t.Sent < len(s.Transfers):
				in = s.Transfers[t.Sent].included(t.Outcome)
			default:
				return nil, fmt.Errorf("block %s names transfer %d of %d", b.Hash, t.Sent, len(s.Transfers))
			}
			b.Block.Transfers = append(b.Block.Transfers, in)
		}
		s.Record.Blocks = append(s.Record.Blocks, b.Block)
	}
	return s.Record, nil
}
