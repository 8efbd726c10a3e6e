package webhook

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/proxy"
)

// tunnelKey names, in a request's context, the URL of the proxy through which its server is dialled.
type tunnelKey struct{}

func markTunnel(transport *http.Transport, request *http.Request) context.Context {
	if request.URL.Scheme == "https" && transport.Proxy != nil {
		if via, _ := transport.Proxy(request); via != nil { // The transport reports an error when it asks again.
			return context.WithValue(request.Context(), tunnelKey{}, via)
		}
	}
	return request.Context()
}

// reach dials a server, through a proxy if ctx names one.
func reach(ctx context.Context, transport *http.Transport, address string) (net.Conn, error) {
	via, _ := ctx.Value(tunnelKey{}).(*url.URL)
	if via == nil {
		return transport.DialContext(ctx, "tcp", address)
	}
	deadline := time.Now().Add(transport.TLSHandshakeTimeout) // A dial outlives its attempt.
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	dialer, _ := proxy.FromURL(via, proxy.Direct) // It knows only SOCKS.
	if socks, ok := dialer.(proxy.ContextDialer); ok {
		return socks.DialContext(ctx, "tcp", address)
	}
	near := net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), via.Scheme))
	conn, err := transport.DialContext(ctx, "tcp", near)
	if err == nil && via.Scheme == "https" {
		conn, err = secure(ctx, transport, conn, near)
	}
	if err != nil {
		return nil, fmt.Errorf("reach the proxy: %w", err)
	}
	if err := cmp.Or(conn.SetDeadline(deadline), openTunnel(conn, via.User, address), conn.SetDeadline(time.Time{})); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("open a tunnel through the proxy: %w", err)
	}
	return conn, nil
}

func openTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// Nothing is lost with the buffer, since in TLS the client speaks first.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, answerHeadersMax)), request) //nolint:bodyclose // It is the tunnel.
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("it answered %d", answer.StatusCode)
	}
	return err
}
