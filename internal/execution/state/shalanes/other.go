//go:build !amd64 || purego

package shalanes

func sum(jobs []Job) { sumPortably(jobs) }
