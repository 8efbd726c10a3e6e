package cli

import (
	"context"
	"io"
	"strings"
	"syscall"
	"testing"
)

func TestAMistypedCommandFails(t *testing.T) {
	refuse(t, "-- receipt verify forged.json", "unknown command")
	refuse(t, "completion bsh", "unknown command")
	for _, group := range rootCommand().Commands() {
		if !group.Runnable() {
			refuse(t, group.Name()+" verfy forged.json", "unknown command")
			refuse(t, group.Name(), "a command is missing")
		} else if group.HasSubCommands() && group.ValidateArgs([]string{"verfy"}) == nil {
			t.Errorf("%s takes a mistyped command for an argument", group.Name())
		}
	}
}

func TestAPaymentThatCannotBePrintedHasNotFailedAndIsPaidOnce(t *testing.T) {
	node, words := enterTill(t)
	payments := 0
	for line, next := range map[string]fate{"INVOICE": applies, "OTHER --json": applies, "REQUEST --until included": mined} {
		node.mu.Lock()
		node.next = next
		node.mu.Unlock()
		var stderr strings.Builder
		code := Run(t.Context(), strings.Fields(words.Replace(line)), failingWriter{syscall.ENOSPC}, &stderr)
		if code != exitNotKnown || !strings.Contains(stderr.String(), "in block") {
			t.Errorf("%s: exit code %d: %s", line, code, &stderr)
		}
		succeed(t, words.Replace(line))
		node.mu.Lock()
		if payments++; node.paid != payments {
			t.Errorf("%s: %d were paid, want %d", line, node.paid, payments)
		}
		node.mu.Unlock()
	}
}

func TestARepeatThatIsStoppedAtOnceHasNotFailed(t *testing.T) {
	_, words := enterTill(t)
	succeed(t, words.Replace("INVOICE"))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if code := Run(ctx, strings.Fields(words.Replace("INVOICE")), io.Discard, io.Discard); code != exitNotKnown {
		t.Errorf("exit code %d", code)
	}
}

func TestOnlyANewSignatureIsCalledNotSent(t *testing.T) {
	_, words := enterTill(t)
	for _, want := range []string{"signed, and not sent", "may have been sent"} {
		if output := succeed(t, words.Replace("PLAIN OFFLINE --save invoice.json")); !strings.Contains(output, want) {
			t.Errorf("want %q: %s", want, output)
		}
	}
}
