package display

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"lockstep/internal/limits"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// Diagnosis is what a job of at least two workers found out about its platform.
// All of its ranks got the same data, and rank 0 then got more, to time its link.
type Diagnosis struct {
	*report.Report
	BarrierSeconds float64
	// Rate is the bytes a second that rank 0 received at the end, and PeakRate the most.
	Rate, PeakRate float64
	// OnLambda is set if the workers were real functions, whose link a job takes on trust.
	OnLambda bool
}

// Beyond these shares of the bytes, the store is likely to be the better way. The
// relays carry all workers' bytes on one machine's link, and a forwarded byte uses two links.
const mostRelayed, mostForwarded = 0.02, 0.5

// rateTolerance is about how far one measurement of a link can be trusted.
const rateTolerance = 0.2

// The largest jobs that are planned for need this quota.
const usualQuota = 1000

// Write writes the findings, and then advice.
func (d Diagnosis) Write(w io.Writer) {
	section := func(title string, lines ...string) {
		fmt.Fprintf(w, "%s\n  %s.\n", title, strings.Join(lines, ".\n  "))
	}
	section("NAT", d.gateways()...)
	section("Links", d.pairs(),
		fmt.Sprintf("Every worker had its routes %.2f s after the last one registered", d.MeshSeconds),
		"Of the data between all pairs: "+Routes(d.betweenAllPairs())+". All of it arrived intact",
		d.rate(), fmt.Sprintf("A barrier takes %.2f ms", 1000*d.BarrierSeconds))
	section("Platform", append(d.kernels(), d.quota())...)
	section("Advice", d.advice()...)
}

// count returns how many workers have each value.
func (d Diagnosis) count(value func(report.Sandbox) string) map[string]int64 {
	workers := map[string]int64{}
	for _, rank := range d.Ranks {
		workers[value(rank.Sandbox)]++
	}
	return workers
}

func (d Diagnosis) gateways() (lines []string) {
	kinds := d.count(func(s report.Sandbox) string { return s.NAT })
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		lines = append(lines, fmt.Sprintf("%s (%s): %s", kind, Count(kinds[kind], "worker"), describeNAT(kind)))
	}
	addresses := d.count(func(s report.Sandbox) string { return s.PublicAddress })
	return append(lines, fmt.Sprintf("Public addresses: %d for %d workers, with at most %d behind one",
		len(addresses), d.Workers, slices.Max(slices.Collect(maps.Values(addresses)))))
}

func describeNAT(kind string) string {
	mapping, resets := strings.CutSuffix(kind, "+reset")
	text, known := map[string]string{
		"none":       "no gateway is in the way",
		"preserving": "the gateway keeps a worker's own port",
		"cone":       "the gateway changes a worker's port, but keeps it for every destination",
		"symmetric":  "the gateway picks a new port for every destination, so a link takes guessing ports, and two such gateways meet only through another worker or a relay",
	}[mapping]
	switch {
	case !known:
		return "the worker did not say"
	case resets:
		return text + ". It answers unsolicited SYNs with a reset"
	default:
		return text
	}
}

func (d Diagnosis) pairs() string {
	topology := route.NewTopology(d.Workers, control.Topology(d.Topology).HasGrid())
	var pairs int64
	for a := range wire.Rank(d.Workers) {
		for b := range a {
			if topology.Shared(a, b) != route.Apart {
				pairs++
			}
		}
	}
	linked := min(d.Links, pairs) // a replacement counts its links again
	return fmt.Sprintf("Pairs of neighbours that got a direct link: %d of %d (%d%%)", linked, pairs, 100*linked/pairs)
}

func (d Diagnosis) betweenAllPairs() (u report.Usage) {
	for _, rank := range d.Ranks[1:] {
		u.Add(rank.Usage)
	}
	return u
}

func megabits(bytes float64) int64 { return max(int64(bytes*8/1e6), 1) }

func (d Diagnosis) rate() string {
	text := fmt.Sprintf("One worker received %d Mbit/s from the others", megabits(d.Rate))
	if d.PeakRate > 2*d.Rate {
		text += fmt.Sprintf(", after a burst of up to %d", megabits(d.PeakRate))
	}
	return text
}

// without says what becomes of jobs on a kernel that lacks a feature.
var without = map[string]string{
	"SO_REUSEPORT":     "no link can be punched",
	"TCP_INFO":         "a worker whose link only loses some packets may go unnoticed",
	"TCP_USER_TIMEOUT": "a gateway that drops its mappings is noticed late",
	"IP_MINTTL":        "punching fails at gateways that reset",
	"CUBIC":            "the kernel's own congestion control may hold links back",
	"TCP_RTO_MAX_MS":   "a packet that a new link loses may wait 3 s to be sent again, not 1 s (it came with Linux 6.15)",
}

func (d Diagnosis) kernels() []string {
	return slices.Sorted(maps.Keys(d.count(func(s report.Sandbox) string {
		text := "Linux " + s.Kernel
		switch {
		case s.Kernel == "":
			return "A worker did not say what its kernel is"
		case len(s.KernelLacks) == 0:
			return text + " has every socket option that we use"
		}
		var lacks []string
		for _, feature := range s.KernelLacks {
			lacks = append(lacks, fmt.Sprintf(" lacks %s, so %s", feature, without[feature]))
		}
		return text + strings.Join(lacks, "; it")
	})))
}

func (d Diagnosis) quota() string {
	if d.Quota == 0 {
		return "No quota is known"
	}
	return "The quota is " + Count(int64(d.Quota), "worker") + " at once"
}

func (d Diagnosis) advice() (lines []string) {
	u := d.betweenAllPairs()
	total := float64(u.BytesExchanged())
	switch {
	case float64(u.BytesRelayed) > mostRelayed*total:
		lines = append(lines, "Use --exchange store. Otherwise a job tries the relays first, whose link all workers share, and turns to the store if that is too slow")
	case !control.Topology(d.Topology).HasGrid() && float64(u.BytesForwarded) > mostForwarded*total:
		lines = append(lines, "Try --exchange store too, since most rows would go through another worker")
	default:
		lines = append(lines, "Keep the default, --exchange direct")
	}
	if memory := d.Ranks[0].FunctionMemory; memory > 0 && memory>>20 != d.Memory>>20 {
		lines = append(lines, fmt.Sprintf("Give --memory %dMiB, which is what the function has", memory>>20))
	}
	if d.OnLambda && u.BytesRelayed == 0 && math.Abs(d.Rate/limits.LambdaLinkRate-1) > rateTolerance {
		lines = append(lines, fmt.Sprintf("Give --link-rate %dmbit, so that plans and estimates fit this platform", megabits(d.Rate)))
	}
	if d.Quota > 0 && d.Quota < usualQuota {
		lines = append(lines, fmt.Sprintf("Have the quota raised if you need more than %d workers. A frozen worker keeps its place, so leave a few free", d.Quota))
	}
	return lines
}
