// Package display puts a job into words for someone at a terminal.
package display

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

const (
	barCells    = 20
	logInterval = 5 * time.Second
	clearLine   = "\r\x1b[K"
	// maxIncidents bounds the lines about lost workers in one round, since a
	// thousand may go at once. The report has them all.
	maxIncidents = 5
)

// Progress shows a running job: as a bar that redraws itself on a terminal,
// and as plain log lines elsewhere. It is safe for concurrent use.
type Progress struct {
	out   io.Writer
	width func() int // of the terminal; 0 if there is none

	mu        sync.Mutex
	bar       string
	last      report.Progress
	logged    time.Time
	incidents int
	runID     string // once it has been shown
	// The rate is measured from the first progress that has rows, so that it
	// counts neither the start nor the rows of an earlier run.
	since     time.Time
	rowsSince int64
}

// NewProgress returns a Progress that writes to w.
func NewProgress(w io.Writer) *Progress {
	return &Progress{out: w, width: func() int {
		f, isFile := w.(*os.File)
		if !isFile {
			return 0
		}
		width, _, err := term.GetSize(int(f.Fd()))
		if err != nil || os.Getenv("TERM") == "dumb" {
			return 0
		}
		return width
	}}
}

// Show shows a coordinator's event, if it is of interest to the user.
func (p *Progress) Show(e event.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch e.Kind {
	case event.Progress:
		var now report.Progress
		if json.Unmarshal(e.Detail, &now) == nil && (now.Round > 0 || now.StoreFailure != "") {
			p.update(now)
		}
	case event.Evicted:
		p.incidents++
		if p.incidents <= maxIncidents {
			p.log(fmt.Sprintf("replacing rank %d: %s", e.Rank, e.Reason))
		}
	case event.Redone:
		p.log(fmt.Sprintf("starting round %d again: %s", e.Round, e.Reason))
	case event.RolledBack:
		p.log(fmt.Sprintf("going back to round %d: %s", e.Round, e.Reason))
	case event.TookOver:
		if e.RunID != p.runID {
			p.runID = e.RunID
			p.log("if this job stops, the same command with " + report.RunIDFlag(e.RunID) + " resumes it")
		}
		if e.Entry > 1 {
			p.log("carrying on from the log, with " + Count(int64(e.Round), "round") + " saved")
		}
	}
}

// ShowOutages shows what failure returns, if anything, until ctx ends. It is for the time before a job has a coordinator.
func (p *Progress) ShowOutages(ctx context.Context, failure func() string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		if now := failure(); now != "" {
			p.mu.Lock()
			p.update(report.Progress{StoreFailure: now})
			p.mu.Unlock()
		}
	}
}

func (p *Progress) update(now report.Progress) {
	newRound := now.Round != p.last.Round
	if newRound {
		p.incidents = 0
	}
	if p.since.IsZero() || now.Rows <= p.rowsSince {
		p.since, p.rowsSince = time.Now(), now.Rows
	}
	news := newRound || now.Throttled > 0 && p.last.Throttled == 0 || now.StoreFailure != "" && p.last.StoreFailure == ""
	p.last = now
	text := p.describe(now)
	switch width := p.width(); {
	case width > 0:
		line := []rune(bar(now) + " " + text)
		p.bar = string(line[:min(len(line), width-1)])
		fmt.Fprint(p.out, clearLine, p.bar)
	case news || time.Since(p.logged) >= logInterval:
		p.logged = time.Now()
		p.log(text)
	}
}

// Log prints a line, with the time, above the bar.
func (p *Progress) Log(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.log(text)
}

// Write prints whole lines of other text above the bar. It never fails: the pipe that steps print to would be closed, and their job fail.
func (p *Progress) Write(text []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.print(string(text))
	return len(text), nil
}

// Clear takes the bar away.
func (p *Progress) Clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bar != "" {
		p.bar = ""
		fmt.Fprint(p.out, clearLine)
	}
}

func (p *Progress) log(text string) {
	_ = p.print(time.Now().Format(time.TimeOnly) + " " + string(appendVisible(nil, []byte(text), true)) + "\n")
}

func (p *Progress) print(text string) error {
	if p.bar != "" {
		text = clearLine + text + p.bar
	}
	_, err := io.WriteString(p.out, text)
	return err
}

func (p *Progress) describe(now report.Progress) string {
	if now.StoreFailure != "" {
		return "waiting for the store: " + now.StoreFailure
	}
	if now.Committed {
		return "publishing the output"
	}
	parts := []string{strings.TrimSpace(fmt.Sprintf("round %d %s", now.Round, now.Label))}
	if now.Present < now.Workers {
		parts = append(parts, fmt.Sprintf("%d of %d workers up", now.Present, now.Workers))
	}
	if now.Throttled > 0 {
		parts = append(parts, fmt.Sprintf("%d waiting for the platform's concurrency quota", now.Throttled))
		if !now.Enough { // A rate and a time left would mean nothing.
			return strings.Join(parts, ", ")
		}
	}
	if now.Total > 0 {
		parts = append(parts, fmt.Sprintf("%s/%s rows", short(float64(now.Rows)), short(float64(now.Total))))
	} else {
		parts = append(parts, fmt.Sprintf("%d of %d ranks done", now.Finished, now.Workers))
	}
	if elapsed := time.Since(p.since).Seconds(); now.Rows > p.rowsSince && elapsed > 0 {
		rate := float64(now.Rows-p.rowsSince) / elapsed
		parts = append(parts, short(rate)+" rows/s")
	}
	// The rate says little of the time left, since rows differ in what they cost.
	if now.SecondsLeft > 0 {
		parts = append(parts, fmt.Sprintf("about %v left", time.Duration(math.Ceil(now.SecondsLeft))*time.Second))
	}
	if now.Replacements > 0 {
		parts = append(parts, fmt.Sprintf("%d replaced", now.Replacements))
	}
	return strings.Join(parts, ", ")
}

// bar shows the share of the rows done, or of this round's ranks if the
// program does not count rows.
func bar(now report.Progress) string {
	done, total := now.Rows, now.Total
	if now.Committed {
		done, total = 1, 1
	} else if total == 0 {
		done, total = int64(now.Finished), int64(max(now.Workers, 1))
	}
	full := int(min(max(done, 0), total) * barCells / total)
	return strings.Repeat("█", full) + strings.Repeat("░", barCells-full)
}
