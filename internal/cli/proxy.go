package cli

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/proxy"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
)

func proxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proxy --network FILE",
		Short: "Serve the nodes' API on this machine, with only what is proved, for programs in any language",
		Long: "Serve the nodes' API on this machine, and pass on only what is proved. It holds no key. The calls are:\n\n" +
			"  GET  /v1/status                        the chain, the time and the fee\n" +
			"  POST /v1/transfers, /v1/transfers/batch\n" +
			"  GET  /v1/transfers/{id}, /v1/transfers/{id}/receipt\n" +
			"  GET  /v1/accounts/{address}            the finalized balance\n" +
			"  GET  /v1/accounts/{address}/transfers  as a page or a stream\n\n" +
			"A transfer is pending until its outcome is proved, whether or not any node has it: send it again.",
		Args: cobra.NoArgs,
	}
	connect := freshFlags(cmd)
	_ = cmd.Flags().MarkHidden("trust-node") // It is refused.
	listen := cmd.Flags().String("listen", "127.0.0.1:8419", "a loopback address and a port")
	require(cmd, "network")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if address, err := netip.ParseAddrPort(*listen); err != nil || !address.Addr().IsLoopback() {
			return fmt.Errorf("--listen is %q; give a loopback address such as 127.0.0.1:8419, since an answer could be altered on its way to another machine", *listen)
		}
		path, _ := cmd.Flags().GetString("network")
		current := &currentProxy{path: path, connect: connect}
		if err := current.open(); err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", *listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		url := "http://" + listener.Addr().String()
		if err := show(cmd, map[string]string{"url": url}, "%s", url); err != nil {
			return err
		}
		go current.keepUp(cmd.Context(), logger(cmd))
		return localhttp.Serve(cmd.Context(), listener, localhttp.RefuseWebPages(*listen, current))
	}
	return cmd
}

// currentProxy serves by the network file as it is now, and like webhooks takes up one with new validators.
type currentProxy struct {
	path    string
	connect connector
	nodes   *client.Client
	read    fs.FileInfo // Of the file that nodes has.
	handler atomic.Pointer[http.Handler]
}

func (p *currentProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	(*p.handler.Load()).ServeHTTP(w, r)
}

func (p *currentProxy) open() error {
	read, _ := os.Stat(p.path) // If it fails, so does connect.
	nodes, err := p.connect()
	if err != nil {
		return err
	}
	handler, err := proxy.New(nodes)
	if err == nil {
		p.nodes, p.read = nodes, read
		p.handler.Store(&handler)
	}
	return err
}

func (p *currentProxy) keepUp(ctx context.Context, log *slog.Logger) {
	for ctx.Err() == nil {
		following, stop := context.WithCancel(ctx)
		go p.nodes.KeepUp(following)
		networkWatch{path: p.path, chainID: p.nodes.ChainID(), held: p.nodes.Network(), logger: log}.awaitNewValidators(ctx, p.read)
		if stop(); ctx.Err() != nil {
			return
		} else if err := p.open(); err != nil {
			log.Warn("the new network file cannot be used; trying again", "error", err)
		}
	}
}
