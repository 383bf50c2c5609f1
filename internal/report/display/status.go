package display

import (
	"fmt"
	"io"

	"lockstep/internal/report"
)

// Status writes where a job stands.
func Status(w io.Writer, s *report.Snapshot) {
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-9s"+format+"\n", append([]any{name}, args...)...)
	}
	line("job", "%s: %s on %s", s.Job, s.Program, Count(int64(s.Workers), "worker"))
	if s.RunID != "" {
		line("run id", "%s", s.RunID)
	}
	switch {
	case s.Status == report.Succeeded:
		line("status", "succeeded: the output is committed")
	case s.Status == report.Unfinished && s.Reason == "":
		line("status", "unfinished: if its coordinator at %s has stopped, %s resumes it", s.Coordinator, SameCommand(s.Report))
	default:
		line("status", "%s: %s", s.Status, s.Reason)
	}
	line("saved", "%s in %.1f s, with %s", Count(int64(s.RoundsSaved), "round"), s.WallSeconds, Count(int64(s.Replacements), "replacement"))
	if p := s.Progress; p != nil {
		line("next", "round %d %s", p.Round, p.Label)
		if p.Total > 0 {
			line("input", "%s %s of %s rows", bar(*p), short(float64(p.Rows)), short(float64(p.Total)))
		}
	}
	if s.Status == report.Succeeded {
		line("output", "%s", output(s.Report))
	} else {
		line("staged", "%s", output(s.Report))
	}
}

// SameCommand returns the words for a command that resumes a job.
func SameCommand(r *report.Report) string {
	if r.RunID == "" {
		return "the same command"
	}
	return "the same command with " + report.RunIDFlag(r.RunID)
}
