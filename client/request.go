package client

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const requestScheme = "larchmont:"

var uuid = regexp.MustCompile(`^(?i)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// ParseReference reads a UUID, or 16 bytes in hex.
func ParseReference(text string) (reference ledger.Reference, _ error) {
	if uuid.MatchString(text) {
		text = strings.ToLower(strings.ReplaceAll(text, "-", ""))
	}
	if err := reference.UnmarshalText([]byte(text)); err != nil {
		return reference, fmt.Errorf("a reference is a UUID, or 16 bytes in hex: %w", err)
	}
	return reference, nil
}

// SetReference reads what [ParseReference] does, but refuses zero, for which an order would be given random bytes.
func (o *Order) SetReference(text string) (err error) {
	if o.Reference, err = ParseReference(text); err == nil && o.Reference == (ledger.Reference{}) {
		err = errors.New("a reference of zero stands for none; number orders from 1")
	}
	return err
}

// Request returns the URI by which a payee asks for an order to be paid on one chain:
//
//	larchmont:ADDRESS?amount=N&chain=CHAIN_ID[&memo=TEXT][&reference=HEX]
//
// It has no fee, which is the payer's to choose.
func (o Order) Request(chainID wire.Hash) string {
	query := url.Values{"amount": {o.Amount.String()}, "chain": {chainID.String()}}
	if o.Reference != (ledger.Reference{}) {
		query.Set("reference", fmt.Sprintf("%x", o.Reference[:]))
	}
	if len(o.Memo) > 0 {
		query.Set("memo", string(o.Memo))
	}
	return requestScheme + o.Payee.String() + "?" + query.Encode()
}

// ParseRequest reads what [Order.Request] writes. It refuses a request for another chain, and one with
// an unknown or repeated parameter, which two readers might understand differently.
func ParseRequest(uri string, chainID wire.Hash) (order Order, err error) {
	body, isRequest := strings.CutPrefix(uri, requestScheme)
	payee, queryText, _ := strings.Cut(body, "?")
	query, err := url.ParseQuery(queryText)
	if !isRequest || err != nil {
		return Order{}, errors.New("a payment request is larchmont:ADDRESS?amount=N&chain=CHAIN_ID")
	}
	for name, values := range query {
		if len(values) > 1 || name != "amount" && name != "chain" && name != "memo" && name != "reference" {
			return Order{}, fmt.Errorf("the request's parameter %.24q is unknown or repeated; ask the payee for another",
				name)
		}
	}
	if query.Get("chain") != chainID.String() {
		return Order{}, fmt.Errorf("the request is for chain %.8q, and not %s", query.Get("chain"), chainID.Short())
	}
	if order.Payee, err = ledger.ParseAddress(payee); err == nil {
		err = order.Amount.UnmarshalText([]byte(query.Get("amount")))
	}
	if err == nil && query.Has("reference") {
		err = order.SetReference(query.Get("reference"))
	}
	if err != nil {
		return Order{}, fmt.Errorf("the payment request: %w", err)
	}
	order.Memo = []byte(query.Get("memo"))
	return order, nil
}
