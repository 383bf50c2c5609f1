package display

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"lockstep/internal/report"
)

// Summary writes the last lines of a job that succeeded.
func Summary(w io.Writer, r *report.Report, out string) {
	if r.AlreadyFinished {
		fmt.Fprintf(w, "This job was finished already: %s holds %s.\n", out, output(r))
		return
	}
	fmt.Fprintf(w, "Committed %s to %s.\n", output(r), out)
	fmt.Fprintf(w, "  time      %.2f s: %s on %s, %s\n", r.WallSeconds,
		Count(int64(r.RoundsSaved), "round"), Count(int64(r.Workers), "worker")+andSpares(r), Count(int64(r.Replacements), "replacement"))
	if missing := Missing(r); missing != "" {
		item(w, "missing", missing)
	}
	if copies := CopiesOf(r); copies != nil {
		item(w, "twice", copies.Totals()...)
		item(w, "why", copies.causes()...)
	}
	if r.BytesExchanged() > 0 {
		fmt.Fprintf(w, "  exchange  %s\n", Routes(r.Usage))
	}
	if why := whyStore(r); why != "" && r.BytesStored > 0 {
		item(w, "", "The store was used because "+why+".")
	}
	cost(w, r.Cost())
}

// whyStore returns the reason that most ranks give for sending rows through the store, or "" if none gives any.
func whyStore(r *report.Report) (most string) {
	ranks := map[string]int{}
	for _, rank := range r.Ranks {
		if why := rank.WhyStore; why != "" {
			if ranks[why]++; ranks[why] > ranks[most] {
				most = why
			}
		}
	}
	return most
}

// item writes lines of the summary, with a title before the first.
func item(w io.Writer, title string, lines ...string) {
	for _, line := range lines {
		fmt.Fprintf(w, "  %-8s  %s\n", title, line)
		title = ""
	}
}

func andSpares(r *report.Report) string {
	if r.Spares == 0 {
		return ""
	}
	return " and " + Count(int64(r.Spares), "spare")
}

func output(r *report.Report) string {
	return fmt.Sprintf("%s in %s (%s)", Count(r.RowsOut, "row"), Count(int64(r.Files), "file"), Bytes(r.BytesOut))
}

// Routes says how much was exchanged, and which way it went.
func Routes(u report.Usage) string {
	total := max(u.BytesExchanged(), 1)
	share := func(n int64) float64 { return 100 * float64(n) / float64(total) }
	text := fmt.Sprintf("%s, %.1f%% direct", Bytes(u.BytesExchanged()), share(u.BytesDirect))
	for _, route := range []struct {
		name  string
		bytes int64
	}{{"forwarded", u.BytesForwarded}, {"relayed", u.BytesRelayed}, {"through the store", u.BytesStored}} {
		if route.bytes > 0 {
			text += fmt.Sprintf(", %.1f%% %s", share(route.bytes), route.name)
		}
	}
	return text
}

// Count returns a number with its noun, which takes an s unless there is one.
func Count(n int64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(n) + " " + noun
}

// Bytes returns a size in decimal units.
func Bytes(n int64) string { return humanize.Bytes(uint64(n)) }

// Dollars returns a price in cents, or to two digits if it is under ten.
func Dollars(price float64) string {
	decimals := 2
	if price > 0 {
		decimals = max(decimals, 1-int(math.Floor(math.Log10(price))))
	}
	return fmt.Sprintf("$%.*f", decimals, price)
}

// short returns a number such as 12.5M.
func short(n float64) string {
	return strings.NewReplacer(" ", "", "G", "B").Replace(humanize.SIWithDigits(math.Round(n), 1, ""))
}
