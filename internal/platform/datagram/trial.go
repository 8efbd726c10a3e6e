package datagram

import "os"

var alwaysOn = os.Getenv("TRIAL_ALWAYS_ON") != ""
