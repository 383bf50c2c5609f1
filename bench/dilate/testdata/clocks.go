// This waits in each way that a program can, and then prints what it and the kernel make of that.
package main

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

func main() {
	const wait = 20 * time.Millisecond
	for _, f := range []func(){
		func() { time.Sleep(wait) },
		func() { <-time.After(wait) },
		func() { t := time.NewTimer(time.Hour); t.Reset(wait); <-t.C },
		func() { ticks := time.Tick(wait / 2); <-ticks; <-ticks },
		func() { r, w, _ := os.Pipe(); r.SetDeadline(time.Now().Add(wait)); r.Read(make([]byte, 1)); w.Close() },
	} {
		began, kernelBegan := time.Now(), kernelTime()
		f()
		own := time.Since(began)
		fmt.Println(own >= wait, kernelTime()-kernelBegan >= 4*wait)
	}
	fmt.Println(time.Duration(time.Now().UnixNano()) < kernelTime()-time.Hour)
	socket, _ := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	syscall.SetsockoptInt(socket, syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE, 7)
	fmt.Println(syscall.GetsockoptInt(socket, syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE))
}

func kernelTime() time.Duration {
	var now syscall.Timeval
	syscall.Gettimeofday(&now)
	return time.Duration(now.Nano())
}
