package datagram

import (
	"fmt"
	"os"
	"time"
)

var alwaysOn = os.Getenv("TRIAL_ALWAYS_ON") != ""

func trace(what string) { fmt.Fprintln(os.Stderr, "TRACE", what, time.Now().UnixMilli()) }
