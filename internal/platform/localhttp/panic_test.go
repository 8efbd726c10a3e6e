package localhttp

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The test runs itself again, as the process that is to end.
func TestAPanicInATrustedCallEndsTheProcess(t *testing.T) {
	const variable = "LOCALHTTP_TEST_HANDLER"
	if does := os.Getenv(variable); does != "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			_ = Serve(t.Context(), listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				if does == "panics" {
					panic("with a lock held")
				}
			}))
		}()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
		return
	}
	for does, ends := range map[string]bool{"panics": true, "answers": false} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+does)
		output, err := child.CombinedOutput()
		if (err != nil) != ends || strings.Contains(string(output), "with a lock held") != ends {
			t.Errorf("a handler that %s: %v\n%s", does, err, output)
		}
	}
}
