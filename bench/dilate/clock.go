package main

// Time is slowed in Go's library, below all of the product: in the runtime for clocks, timers and deadlines,
// and in package syscall for the times that TCP is told and that it reports.
var libraryFiles = []string{"runtime/time.go", "runtime/netpoll.go", "runtime/proc.go", "syscall/syscall_linux.go", "time/sleep.go"}

var libraryEdits = []edit{
	{`\treturn time_now\(\)\n}\n`, `
	sec, nsec, mono = time_now()
	wall := dilatedSince + (sec*1e9+int64(nsec)-dilatedSince)/dilation
	return wall / 1e9, int32(wall % 1e9), mono / dilation
}

var dilation, dilatedSince int64 = 1, 0

func dilate(ns int64) int64 { return min(ns, maxWhen/dilation) * dilation }

//go:linkname syscall_dilation syscall.runtimeDilation
func syscall_dilation() int64 { return dilation }

func init() {
	var numbers [2]int64
	at := 0
	for _, c := range gogetenv("DILATE") {
		if c == ',' {
			at = 1
		} else {
			numbers[at] = numbers[at]*10 + int64(c-'0')
		}
	}
	dilation, dilatedSince = max(numbers[0], 1), numbers[1]*1e9
}
`},
	{`(\t\treturn gp\.bubble\.now\n\t}\n\treturn nanotime\(\))\n`, "${1} / dilation\n"},
	begin(`func timeSleep\(ns int64\)`, "ns = dilate(ns)"),
	begin(`func newTimer\(when, period int64,`, "when, period = dilate(when), dilate(period)"),
	begin(`func resetTimer\(t \*timeTimer, when, period int64\)`, "when, period = dilate(when), dilate(period)"),
	begin(`func poll_runtime_pollSetDeadline\(pd \*pollDesc, d int64,`, "if d > 0 { d = dilate(d) }"),
	// The scheduler's monitor would otherwise poll so many times in each of the job's seconds, which takes a third of the CPU of 1,000 workers.
	{`\t\tusleep\(delay\)\n`, "usleep(delay * uint32(dilation))\n"},

	// Every system call of every package ends here. The stack cannot move in it, so the address of a variable holds.
	{`\tr1, r2, errno = linux\.Syscall6\(trap, a1, a2, a3, a4, a5, a6\)\n\terr = Errno\(errno\)\n\treturn\n}\n`, `
	var slower int32
	if trap == SYS_SETSOCKOPT && a2 == IPPROTO_TCP {
		const userTimeout, longestRetransmission = 18, 44
		var most int64
		switch a3 {
		case TCP_KEEPIDLE, TCP_KEEPINTVL:
			most = 1<<15 - 1
		case userTimeout:
			most = 1<<31 - 1
		case longestRetransmission:
			most = 120_000
		}
		if most > 0 {
			slower = int32(min(int64(*(*int32)(unsafe.Pointer(a4)))*Dilation, most))
			a4 = uintptr(unsafe.Pointer(&slower))
		}
	}
	r1, r2, errno = linux.Syscall6(trap, a1, a2, a3, a4, a5, a6)
	if trap == SYS_GETSOCKOPT && a2 == IPPROTO_TCP && a3 == TCP_INFO && errno == 0 && *(*uint32)(unsafe.Pointer(a5)) >= SizeofTCPInfo {
		info, by := (*TCPInfo)(unsafe.Pointer(a4)), uint32(Dilation)
		if by > 0 {
			info.Rto, info.Rtt, info.Rttvar = info.Rto/by, info.Rtt/by, info.Rttvar/by
			info.Last_data_sent, info.Last_data_recv, info.Last_ack_recv = info.Last_data_sent/by, info.Last_data_recv/by, info.Last_ack_recv/by
		}
	}
	return r1, r2, Errno(errno)
}

func runtimeDilation() int64

var Dilation = runtimeDilation()
`},
	{`\nfunc Sleep\(d Duration\)\n`, "${0}\nvar Dilation = runtimeDilation()\n\n//go:linkname runtimeDilation syscall.runtimeDilation\nfunc runtimeDilation() int64\n"},
}

// labEdits slow what the lab leaves to the kernel.
var labEdits = []edit{
	// A link's rate is in the kernel's seconds, and its queue holds as many bytes as before.
	{`(bucket\.Rate, bucket\.Limit = uint64\(c\.Rate)(\).*\n.*ticks\(size, c\.Rate)\)`, "${1}/time.Dilation${2}/time.Dilation)"},
	// TCP waits at least 200 ms before it sends a packet again.
	{`(?s)(package network\n\nimport \(\n)([^\x00]*Flags: unix\.RTNH_F_ONLINK)`, "${1}dilated \"time\"\n${2}, RtoMin: 200 * int(dilated.Dilation), RtoMinLock: true"},
	// A thread does more work in one of the job's seconds.
	begin(`func newCPULimit\(threads int,`, "threads *= int(time.Dilation)"),
}
