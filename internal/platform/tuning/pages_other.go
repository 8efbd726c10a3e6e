//go:build !linux

package tuning

import "context"

type pageRun struct{}

func gatherPages(context.Context, pageRun) {}

func growInHugePages(uint64) pageRun { return pageRun{} }
