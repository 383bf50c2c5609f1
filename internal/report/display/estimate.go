package display

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"lockstep/internal/report"
)

// Estimate writes what a dry run expects.
func Estimate(w io.Writer, r *report.Report, out string) {
	e := r.Estimate
	switch {
	case r.AlreadyFinished:
		fmt.Fprintf(w, "Dry run: this job is finished already, and a run would only report it. %s holds %s.\n", out, output(r))
	case r.RoundsSaved > 0:
		fmt.Fprintf(w, "Dry run: a run would resume the job in %s, which has %s saved. These estimates are for all of it.\n", out, Count(int64(r.RoundsSaved), "round"))
	default:
		fmt.Fprintf(w, "Dry run: nothing was started, and nothing written to %s. These are estimates.\n", out)
	}
	fmt.Fprintf(w, "  workers   %s; each needs about %s of memory, and has %s\n",
		humanize.Comma(int64(r.Workers))+andSpares(r), humanize.IBytes(uint64(e.MemoryNeeded)), humanize.IBytes(uint64(r.Memory)))
	fmt.Fprintf(w, "  time      about %.1f s: %.1f to launch, %.1f of work in %s, %.1f waiting for the store\n",
		e.Seconds, e.LaunchSeconds, e.WorkSeconds, Count(int64(e.Rounds), "round"), e.WaitSeconds)
	fmt.Fprintf(w, "  bytes     %s read, %s exchanged, %s written\n", Bytes(e.BytesRead), Bytes(e.BytesExchanged), Bytes(e.BytesWritten))
	cost(w, e.Cost)
}

func cost(w io.Writer, c report.Cost) {
	fmt.Fprintf(w, "  cost      about %s on Lambda and %s in S3 requests, at list prices\n", Dollars(c.Lambda), Dollars(c.S3))
	if c.Priced {
		fmt.Fprintf(w, "            and %s for data transfer between workers\n", Dollars(c.Transfer))
	} else if c.Transfer > 0 {
		fmt.Fprintf(w, "            data transfer between workers may add %s\n", Dollars(c.Transfer))
	}
}
