package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	requestScheme = "larchmont:"
	// anyAmount is spelt out, so that a request which has lost its amount is refused.
	anyAmount     = "any"
	labelBytesMax = 160
	timeBits      = 48
)

// ErrRequestExpired means that the chain is proved to hold no payment of a request, up to its expiry.
var ErrRequestExpired = errors.New("the request has expired")

var (
	requestParameters = []string{"amount", "chain", "expires", "grant", "hold", "issued", "label", "memo", "reference", "split"}
	// A scanner may frame what it read with control characters, and begin with the kind of code, such as ]Q1. Then may come a wallet's URL.
	scanned = regexp.MustCompile(`(?is)^[\pC\pZ]*(?:\][a-z]\d)?(?:https?://[^#]*#)?larchmont:([^?]*)\?(.*?)[\pC\pZ]*$`)
	// Passkeys need HTTPS, or else localhost.
	walletURL = regexp.MustCompile(`^(https://[^\s/?#@]+|http://localhost(:\d+)?)(/[^\s?#]*)?$`)
	linkStart = regexp.MustCompile(`(?i)^https?://[^#]*#`)
	// With these a label could rewrite what a wallet shows around it: controls, ends of lines, and changes of direction.
	unfitForLabel = regexp.MustCompile(`[\p{Cc}\x{2028}-\x{202e}\x{2066}-\x{2069}\x{fffd}]`)
	uuid          = regexp.MustCompile(`^(?i)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
)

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

// Request returns the URI by which a payee asks for an order to be paid on one chain. Times are in Unix milliseconds:
//
//	larchmont:ADDRESS?amount=N|any&chain=CHAIN_ID[&expires=TIME][&grant=HEX][&hold=TIME][&issued=TIME][&label=TEXT][&memo=TEXT]
//	[&reference=HEX][&split=ADDRESS:N,…]
//
// It has no fee, which is the payer's to choose. [Client.NewRequest] fills in a reference and the times.
func (o Order) Request(chainID wire.Hash) string {
	query := url.Values{"amount": {o.Amount.String()}, "chain": {chainID.String()}}
	set := func(name, value string, given bool) {
		if given {
			query.Set(name, value)
		}
	}
	set("amount", anyAmount, o.AnyAmount)
	set("expires", fmt.Sprint(o.Expires.UnixMilli()), !o.Expires.IsZero())
	if o.Grant != nil {
		query.Set("grant", fmt.Sprintf("%x", o.Grant.Terms()))
	}
	set("hold", fmt.Sprint(o.HoldUntil.UnixMilli()), !o.HoldUntil.IsZero())
	set("split", formatSplits(o.Splits), len(o.Splits) > 0)
	set("issued", fmt.Sprint(o.Issued.UnixMilli()), !o.Issued.IsZero())
	set("label", o.Label, o.Label != "")
	set("memo", string(o.Memo), len(o.Memo) > 0)
	set("reference", fmt.Sprintf("%x", o.Reference[:]), o.Reference != ledger.Reference{})
	return requestScheme + o.Payee.String() + "?" + query.Encode()
}

// RequestLink returns the link that opens a request in the wallet at that URL, as a phone's camera can. Whatever reads a
// request reads its link too. The request comes after the #, so the wallet's server never sees it.
func RequestLink(wallet, request string) (string, error) {
	if !walletURL.MatchString(wallet) {
		return "", fmt.Errorf("a wallet's URL begins https://, or http://localhost, and has no ? or #; %.80q is not one", wallet)
	}
	return wallet + "#" + linkStart.ReplaceAllString(request, ""), nil
}

// ParseRequest reads a request or its link, also as a scanner delivers it. It refuses a request for another chain, and
// one with an unknown or repeated parameter, which two readers might understand differently. It also refuses one that asks for
// any grant but to pay its payee up to a limit.
func ParseRequest(uri string, chainID wire.Hash) (order Order, err error) {
	parts := scanned.FindStringSubmatch(uri)
	if parts == nil {
		return Order{}, errors.New("a payment request is larchmont:ADDRESS?amount=N&chain=CHAIN_ID; " +
			"if a scanner typed this one, check that it has this machine's keyboard layout")
	}
	query, err := readParameters(parts[2])
	if err != nil {
		return Order{}, err
	} else if !strings.EqualFold(query["chain"], chainID.String()) {
		return Order{}, fmt.Errorf("the request is for chain %.80q, and not %s", query["chain"], chainID)
	}
	order = Order{Label: query["label"], Memo: []byte(query["memo"]), AnyAmount: strings.EqualFold(query["amount"], anyAmount)}
	if order.Payee, err = ledger.ParseAddress(parts[1]); err == nil && !order.AnyAmount {
		err = order.Amount.UnmarshalText([]byte(query["amount"]))
	}
	if text, given := query["reference"]; given {
		err = errors.Join(err, order.SetReference(strings.ToLower(text)))
	}
	if text, given := query["grant"]; given {
		order.Grant = new(ledger.Grant)
		err = errors.Join(err, order.Grant.ParseTerms(text))
	}
	if text, given := query["split"]; given && err == nil {
		order.Splits, err = parseSplits(text)
	}
	err = cmp.Or(err, readTime(query, "issued", &order.Issued), readTime(query, "expires", &order.Expires), readTime(query, "hold", &order.HoldUntil))
	if err = cmp.Or(err, order.checkRequest()); err != nil {
		return Order{}, fmt.Errorf("the payment request: %w", err)
	}
	return order, nil
}

func readParameters(text string) (map[string]string, error) {
	values, err := url.ParseQuery(text)
	if err != nil {
		return nil, fmt.Errorf("the payment request: %w", err)
	}
	query := map[string]string{}
	for spelt, list := range values {
		name := strings.ToLower(spelt)
		if _, repeated := query[name]; repeated || len(list) > 1 || !slices.Contains(requestParameters, name) {
			return nil, fmt.Errorf("the request's parameter %.24q is unknown or repeated; ask the payee for another", spelt)
		} else if name != spelt && (name == "memo" || name == "label") {
			return nil, fmt.Errorf("the request's %s has had its case changed; turn off Caps Lock, or the scanner's capitals, and scan again", name)
		}
		query[name] = list[0]
	}
	return query, nil
}

func readTime(query map[string]string, name string, into *time.Time) error {
	if text, given := query[name]; given {
		timeMs, err := strconv.ParseUint(text, 10, timeBits)
		if *into = time.UnixMilli(int64(timeMs)); err != nil {
			return fmt.Errorf("%s is %.24q, and no time in Unix milliseconds", name, text)
		}
	}
	return nil
}

func (o Order) checkRequest() error {
	switch {
	case o.Payee == ledger.Address{} || slices.ContainsFunc(o.Splits, func(split Split) bool { return split.Payee == ledger.Address{} }):
		return errors.New("it is to the zero address, which stands for no payee")
	case o.Amount == 0 && !o.AnyAmount:
		return errors.New("its amount is 0; ask for more, or for any")
	case len(o.Memo) > ledger.MemoBytesMax:
		return fmt.Errorf("its memo has %d bytes, and at most %d fit", len(o.Memo), ledger.MemoBytesMax)
	case len(o.Label) > labelBytesMax || unfitForLabel.MatchString(o.Label):
		return fmt.Errorf("its label must be one line of text, of up to %d bytes", labelBytesMax)
	}
	return o.checkTerms()
}
