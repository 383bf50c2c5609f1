// Package report defines a job's report and its progress, as users see them.
package report

import (
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/spent"
)

// Status is how a job ended.
type Status string

// The ways that a job ends.
const (
	Succeeded Status = "succeeded"
	Failed    Status = "failed"
	Refused   Status = "refused"
)

// ExitCode returns the exit status of a command whose job ended so.
func (s Status) ExitCode() int {
	switch s {
	case Succeeded:
		return 0
	case Refused:
		return 2
	default:
		return 1
	}
}

// Report describes a job that has ended. Times are seconds since it began, with those
// that it spent without a coordinator, but not those between a command and one that resumes it.
type Report struct {
	Status  Status     `json:"status"`
	Reason  string     `json:"reason"`
	Job     wire.Job   `json:"job"`
	Program string     `json:"program"`
	Epoch   wire.Epoch `json:"epoch"`
	// RunID is the one that resumes or reports the job. It is empty if the job has not begun, or needs none.
	RunID string `json:"run_id,omitempty"`
	// AlreadyFinished is set if the output was committed before this run.
	AlreadyFinished bool `json:"already_finished,omitempty"`
	// Unsure is set if the command has failed, and cannot tell whether its job has.
	Unsure bool `json:"unsure,omitempty"`
	// DryRun is set if nothing was run. Succeeded then means that there is an Estimate.
	DryRun   bool      `json:"dry_run,omitempty"`
	Estimate *Estimate `json:"estimate,omitempty"`

	Workers  int    `json:"workers"`         // one for each rank
	Spares   int    `json:"spares"`          // more workers, which waited for a rank
	Quota    int    `json:"quota,omitempty"` // the platform's, if it has one that is known
	Memory   int64  `json:"memory_bytes"`
	Topology string `json:"topology"`
	Exchange string `json:"exchange"`
	// TransferPrice is the job's, in dollars a GB.
	TransferPrice float64 `json:"transfer_price,omitempty"`

	RowsOut  int64 `json:"rows_out"`
	BytesOut int64 `json:"bytes_out"`
	Files    int   `json:"files"`

	WallSeconds    float64 `json:"wall_seconds"`
	EarlierSeconds float64 `json:"earlier_seconds"` // of those, before the job was last resumed
	LaunchSeconds  float64 `json:"launch_seconds"`
	MeshSeconds    float64 `json:"mesh_seconds"` // from the last registration until every rank has its routes
	PublishSeconds float64 `json:"publish_seconds"`
	TidySeconds    float64 `json:"tidy_seconds"` // after _SUCCESS; zero in the stored report
	RoundsSaved    int     `json:"rounds_saved"`
	RoundsRedone   int     `json:"rounds_redone"`
	Replacements   int     `json:"replacements"` // handovers included
	Handovers      int     `json:"handovers"`
	Takeovers      int     `json:"takeovers"`

	Usage
	Ranks     []Rank     `json:"ranks"`
	Rounds    []Round    `json:"rounds"`
	Incidents []Incident `json:"incidents"`
	Notes     Notes      `json:"notes,omitempty"`
	// These two are of the workers, under the last coordinator.
	Requests []spent.Summary `json:"requests,omitempty"`
	Timeline []Moment        `json:"timeline,omitempty"`
}

// Usage is what workers have used. A job's covers every run of it, and a rank's only
// the last. Both leave out a worker that ended before a takeover in the same run.
type Usage struct {
	Links              int64   `json:"links"`
	RendezvousMessages int64   `json:"rendezvous_messages"`
	BytesDirect        int64   `json:"bytes_direct"`
	BytesForwarded     int64   `json:"bytes_forwarded"`
	BytesRelayed       int64   `json:"bytes_relayed"`
	BytesStored        int64   `json:"bytes_through_store"`
	Frames             Frames  `json:"frames"`
	StoreReads         int64   `json:"store_reads"`
	StoreWrites        int64   `json:"store_writes"`
	StoreRetries       int64   `json:"store_retries"`
	StoreBytesRead     int64   `json:"store_bytes_read"`
	StoreBytesWritten  int64   `json:"store_bytes_written"`
	StoreBytesResent   int64   `json:"store_bytes_resent,omitempty"` // of those written, by a second try
	WorkerSeconds      float64 `json:"worker_seconds"`
	CPUSeconds         float64 `json:"worker_cpu_seconds"`
	PeakRSS            int64   `json:"peak_rss_bytes"`
	// Spent divides the seconds of the workers that held a rank.
	Spent spent.Times `json:"spent_seconds,omitzero"`
	// These two, which Lambda charges for, are counted only for the whole job.
	Invocations int     `json:"invocations,omitempty"`
	GBSeconds   float64 `json:"worker_gb_seconds,omitempty"`
}

// counts lists the fields that are whole numbers and add up.
func (u *Usage) counts() [19]*int64 {
	return [...]*int64{
		&u.Links, &u.RendezvousMessages, &u.BytesDirect, &u.BytesForwarded, &u.BytesRelayed, &u.BytesStored,
		&u.StoreReads, &u.StoreWrites, &u.StoreRetries, &u.StoreBytesRead, &u.StoreBytesWritten, &u.StoreBytesResent,
		&u.Frames.Data, &u.Frames.Offer, &u.Frames.Grant, &u.Frames.Echo, &u.Frames.Link, &u.Frames.Forwarded, &u.Frames.Writes,
	}
}

// Add counts another worker's usage into u.
func (u *Usage) Add(v Usage) {
	theirs := v.counts()
	for i, n := range u.counts() {
		*n += *theirs[i]
	}
	u.WorkerSeconds += v.WorkerSeconds
	u.CPUSeconds += v.CPUSeconds
	for a, seconds := range v.Spent {
		u.Spent[a] += seconds
	}
	u.Invocations += v.Invocations
	u.GBSeconds += v.GBSeconds
	u.PeakRSS = max(u.PeakRSS, v.PeakRSS)
}

// RaiseTo makes each count of u at least that of v.
func (u *Usage) RaiseTo(v Usage) { u.Add(v.Beyond(*u)) }

// Beyond returns by how much each count of u exceeds that of v. The peak of memory stays.
func (u *Usage) Beyond(v Usage) Usage {
	w, theirs := *u, v.counts()
	for i, n := range w.counts() {
		*n -= min(*n, *theirs[i])
	}
	w.WorkerSeconds -= min(u.WorkerSeconds, v.WorkerSeconds)
	w.CPUSeconds -= min(u.CPUSeconds, v.CPUSeconds)
	for a, seconds := range v.Spent {
		w.Spent[a] -= min(u.Spent[a], seconds)
	}
	w.Invocations -= min(u.Invocations, v.Invocations)
	w.GBSeconds -= min(u.GBSeconds, v.GBSeconds)
	return w
}

// Frames counts what workers put on their links. A frame is counted by its kind
// where it begins, and as forwarded on each later hop. Requests and replies count
// as Data, and a call's other frames as Grant.
type Frames struct {
	Data      int64 `json:"data"`
	Offer     int64 `json:"offer"`
	Grant     int64 `json:"grant"`
	Echo      int64 `json:"echo"`
	Link      int64 `json:"link"` // the links' own
	Forwarded int64 `json:"forwarded"`
	// Writes is the writes to a socket that carried them, and the handshakes.
	Writes int64 `json:"writes"`
}

// Rank is one rank's part in a job, over all of its incarnations.
type Rank struct {
	Sandbox
	ReceivedBytes int64 `json:"received_bytes"` // in saved rounds, from itself too
	RowsOut       int64 `json:"rows_out"`
	// These say when the rank first had a worker, an address, and all of its routes.
	Admitted   float64 `json:"admitted,omitempty"`
	Registered float64 `json:"registered,omitempty"`
	Meshed     float64 `json:"meshed,omitempty"`
	Usage
}

// Sandbox is what a worker has found out about where it runs.
type Sandbox struct {
	NAT           string `json:"nat"`
	PublicAddress string `json:"public_address,omitempty"`
	// WhyStore is why it last chose to send rows through the store, if it has.
	WhyStore string `json:"why_through_store,omitempty"`
	// FunctionMemory is the bytes that the platform says that it has, or zero.
	FunctionMemory int64 `json:"function_memory_bytes,omitempty"`
	// Kernel is Linux's release, and KernelLacks names the features that we use and it does not have.
	Kernel      string   `json:"kernel,omitempty"`
	KernelLacks []string `json:"kernel_lacks,omitempty"`
}

// Round is one saved round.
type Round struct {
	Round    wire.Round `json:"round"`
	Label    string     `json:"label"`
	Attempts int        `json:"attempts"`
	Opened   float64    `json:"opened"`
	Saved    float64    `json:"saved"`
	Finished []float64  `json:"finished"` // by rank
	// Closed are the ranks that it did without. For those, Finished is when that was decided.
	Closed []wire.Rank `json:"closed,omitempty"`
}

// IncidentKind says what happened to a job.
type IncidentKind string

// The kinds of incident. Only the first three concern one rank.
const (
	Death       IncidentKind = "death"
	Handover    IncidentKind = "handover"
	Replacement IncidentKind = "replacement"
	Redo        IncidentKind = "redo"
	Takeover    IncidentKind = "takeover"
)

// Incident is something that cost a job time.
type Incident struct {
	At     float64      `json:"at"`
	Kind   IncidentKind `json:"kind"`
	Round  wire.Round   `json:"round"`
	Rank   wire.Rank    `json:"rank"`
	Reason string       `json:"reason,omitempty"`
}

// Progress is where a running job stands.
type Progress struct {
	Round        wire.Round `json:"round"`
	Label        string     `json:"label"`
	Workers      int        `json:"workers"`
	Present      int        `json:"present"`
	Throttled    int        `json:"throttled,omitempty"` // ranks that wait for a place in the platform's quota
	Enough       bool       `json:"enough,omitempty"`    // the round needs no more workers than it has
	Finished     int        `json:"finished"`
	Rows         int64      `json:"rows"`
	Total        int64      `json:"total"` // zero if the program does not say
	Replacements int        `json:"replacements"`
	// SecondsLeft is the program's estimate, or zero if it has none that still holds.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// StoreFailure is an error that the store keeps giving, and that is being waited out.
	StoreFailure string `json:"store_failure,omitempty"`
	// Committed is set once the rounds are over and the output is being published.
	Committed bool `json:"committed,omitempty"`
	// Clock is the job's, by which its deadlines run.
	Clock time.Duration `json:"clock_ns,omitempty"`
	// Used is what the job has used so far, which may be far more than its log has.
	Used Usage `json:"used,omitzero"`
}

// Doubt marks the report of a failure as one whose job may have succeeded all the same.
func (r *Report) Doubt() {
	r.Unsure, r.Reason = true, "cannot tell whether the job has succeeded, so ask lockstep status: "+r.Reason
}
