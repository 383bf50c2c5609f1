//go:build !linux

package role

func useHugePages(int64) {}
