//go:build !linux

package tuning

import "context"

func gatherPages(context.Context) {}

func growInHugePages(uint64) {}
