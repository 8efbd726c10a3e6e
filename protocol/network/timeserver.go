package network

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	timeServersMax = 16
	// ntsPort is where Network Time Security (RFC 8915) exchanges keys.
	ntsPort = "4460"
)

// TimeServer is a server of Network Time Security, named as HOST[:PORT][#KEY].
type TimeServer struct {
	// Address has a port.
	Address string
	// Key is the SHA-256 of the public key in its certificate. If it is zero, the system's authorities must have signed that.
	Key wire.Hash
}

// ParseTimeServers reads a list of names. Each server may be there once, since most of them must agree.
func ParseTimeServers(names []string) (servers []TimeServer, _ error) {
	if len(names) > timeServersMax {
		return nil, fmt.Errorf("at most %d time servers can be listed", timeServersMax)
	}
	seen := make(map[string]bool)
	for _, name := range names {
		server, ok := parseTimeServer(name)
		if !ok {
			return nil, fmt.Errorf("%.100q is no time server; want the host of an NTS server, as HOST, HOST:PORT or HOST:PORT#SHA256-OF-KEY", name)
		} else if seen[server.Address] {
			return nil, fmt.Errorf("time server %s is listed twice", server.Address)
		}
		seen[server.Address], servers = true, append(servers, server)
	}
	return servers, nil
}

func parseTimeServer(name string) (server TimeServer, ok bool) {
	address, key, pinned := strings.Cut(strings.ToLower(name), "#")
	parsed, err := url.Parse("//" + address)
	if err != nil || parsed.Host != address || parsed.Hostname() == "" || strings.ContainsAny(address, ",;") {
		return server, false
	}
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), ntsPort), 10, 16)
	server.Address = net.JoinHostPort(parsed.Hostname(), strconv.FormatUint(port, 10))
	return server, err == nil && (!pinned || server.Key.UnmarshalText([]byte(key)) == nil && !server.Key.IsZero())
}
