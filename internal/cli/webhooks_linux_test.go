package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A pipe stands for a network file that takes long to read, as one with millions of balances does.
func TestAFeedBeginsBeforeItsNetworkFileIsRead(t *testing.T) {
	enterNetwork(t)
	file, err := os.ReadFile("network.json")
	if err = errors.Join(err, syscall.Mkfifo("slow.json", 0o600)); err != nil {
		t.Fatal(err)
	}
	reading := make(chan time.Time, 1)
	go func() {
		pipe, _ := os.OpenFile("slow.json", os.O_WRONLY, 0) // This waits for the command.
		defer pipe.Close()
		reading <- time.Now()
		time.Sleep(5 * time.Millisecond)
		_, _ = pipe.Write(file)
	}()
	stopped, stop := context.WithCancel(t.Context())
	stop() // The moment is saved before any node is asked.
	Run(stopped, strings.Fields("webhooks begin --cursor cursor --network slow.json --trust-node --node http://127.0.0.1:1"), io.Discard, io.Discard)
	var saved struct {
		Asked struct {
			TimeMs int64 `json:"time_ms"`
		} `json:"asked"`
	}
	text, err := os.ReadFile("cursor")
	if err = errors.Join(err, json.Unmarshal(text, &saved)); err != nil {
		t.Fatal(err)
	}
	if readMs := (<-reading).UnixMilli(); saved.Asked.TimeMs == 0 || saved.Asked.TimeMs > readMs {
		t.Errorf("the file was being read at %d, and the feed begins at %d", readMs, saved.Asked.TimeMs)
	}
}
