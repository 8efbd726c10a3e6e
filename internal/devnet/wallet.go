package devnet

import (
	"context"
	"fmt"
	"net"

	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/wallet"
)

// serveWallet gives the wallet an origin of its own, apart from any node's. It is named localhost, since a passkey cannot
// belong to an IP address.
func (d *devnet) serveWallet(context.Context) error {
	site, err := wallet.New(d.file, nil, urls(d.upgradedNodes()))
	if err != nil {
		return err
	}
	port, err := d.claim.Take(1)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ports.Address(port))
	if err != nil {
		return err
	}
	d.walletServer.Handler = site
	d.tasks.Go(func() { _ = d.walletServer.Serve(listener) }) // It ends only when it is closed.
	d.manifest.Wallet = fmt.Sprintf("http://localhost:%d/", port)
	d.say("The wallet is at %s, and can pay once the handoff is final.", d.manifest.Wallet)
	return nil
}
