package httpapi

import (
	"encoding/hex"
	"encoding/json"
	"strconv"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Every transfer is answered twice, so its status is encoded by hand. Package json allocates for each hash, and
// then searches its hex digits for characters to escape. A test holds this file to that package's text.

// text is JSON that is being written. Each method appends a literal, and then a value.
type text []byte

func (t text) raw(literal string) text { return append(t, literal...) }

// word is for one of our own constants, which need no escaping.
func (t text) word(before, value string) text { return t.raw(before).raw(`"`).raw(value).raw(`"`) }

func (t text) number(before string, value uint64) text {
	return strconv.AppendUint(t.raw(before), value, 10)
}

func (t text) amount(before string, value ledger.Amount) text {
	return t.raw(before).number(`"`, uint64(value)).raw(`"`)
}

func (t text) hex(before string, value []byte) text {
	return append(hex.AppendEncode(t.raw(before).raw(`"`), value), '"')
}

// any is for the shapes that are rare.
func (t text) any(before string, value any) text {
	encoded, _ := json.Marshal(value) // The shapes of package rest cannot fail.
	return append(t.raw(before), encoded...)
}

func (t text) block(before string, b *rest.BlockRef) text {
	return t.raw(before).word(`{"view":`, string(b.View)).number(`,"height":`, b.Height).
		hex(`,"hash":`, b.Hash[:]).number(`,"time_ms":`, b.TimeMs).raw("}")
}

func (t text) transfer(before string, x *ledger.Transfer) text {
	if x.Bundle != nil {
		return t.any(before, x)
	}
	t = t.raw(before).word(`{"payer":`, x.Payer.String()).word(`,"payee":`, x.Payee.String()).
		amount(`,"amount":`, x.Amount).amount(`,"fee":`, x.Fee).number(`,"expires_at_ms":`, x.ExpiresAtMs).
		hex(`,"reference":`, x.Reference[:]).hex(`,"signature":`, x.Signature[:])
	if len(x.Memo) > 0 {
		t = t.hex(`,"memo":`, x.Memo)
	}
	return t.raw("}")
}

func (t text) blockTransfer(before string, x *rest.BlockTransfer) text {
	t = t.raw(before).hex(`{"id":`, x.ID[:]).word(`,"payer":`, x.Payer.String()).word(`,"payee":`, x.Payee.String()).
		amount(`,"amount":`, x.Amount).amount(`,"fee":`, x.Fee).word(`,"outcome":`, x.Outcome.String())
	if len(x.Steps) > 0 {
		t = t.any(`,"steps":`, x.Steps)
	}
	return t.raw("}")
}

func (t text) receipt(before string, r *rest.Receipt) text {
	return t.raw(before).hex(`{"chain_id":`, r.ChainID[:]).hex(`,"id":`, r.ID[:]).transfer(`,"transfer":`, &r.Transfer).
		word(`,"outcome":`, string(r.Outcome)).block(`,"block":`, &r.Block).number(`,"era":`, r.Era).hex(`,"proof":`, r.Proof).raw("}")
}

func (t text) status(before string, s *rest.TransferStatus) text {
	t = t.raw(before).hex(`{"id":`, s.ID[:]).word(`,"status":`, string(s.Status)).raw(`,"final":`).raw(strconv.FormatBool(s.Final))
	if s.Reason != "" {
		t = t.word(`,"reason":`, s.Reason)
	}
	if s.Block != nil {
		t = t.block(`,"block":`, s.Block)
	}
	if s.WouldDecline {
		t = t.raw(`,"would_decline":true`)
	}
	if s.PastExpiry {
		t = t.raw(`,"past_expiry":true`)
	}
	if s.Receipt != nil {
		t = t.receipt(`,"receipt":`, s.Receipt)
	}
	if s.Transfer != nil {
		t = t.transfer(`,"transfer":`, s.Transfer)
	}
	return t.raw("}")
}

// result appends the one field of a [rest.BatchResult], and the brace that ends it.
func (t text) result(before string, r rest.BatchResult) text {
	if r.Problem == nil {
		return t.raw(before).status(`"status":`, r.Status).raw("}")
	}
	return t.raw(before).any(`"problem":`, r.Problem).raw("}")
}

// roomFor returns a text that seldom has to grow for the answers to some inquiries.
func roomFor(inquiries ...*inquiry) text {
	const pendingBytes, blockBytes, transferBytes = 160, 160, 480
	size := 32
	for _, q := range inquiries {
		if size += pendingBytes; q.status.Block != nil || q.err != nil {
			size += blockBytes
		}
		if q.status.Transfer != nil {
			size += transferBytes
		}
		if q.status.Receipt != nil {
			size += 2*blockBytes + 2*transferBytes + 2*len(q.status.Receipt.Proof)
		}
	}
	return make(text, 0, size)
}
