// Command larchmont is what operators and merchants run: a node, and the tools around one.
package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/larchmont-pay/larchmont/internal/cli"
	"github.com/larchmont-pay/larchmont/internal/platform/program"
)

func main() {
	program.AbortOnCrash()
	ctx, stop := signal.NotifyContext(context.Background(), program.StopSignals()...)
	code := cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(code)
}
