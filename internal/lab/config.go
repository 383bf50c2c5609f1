package lab

import (
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"lockstep/internal/lab/fault"
	"lockstep/internal/proto/identity"
)

// Function is the name of the one function that a lab serves.
const Function = "lockstep-worker"

// What a lab does unless told otherwise: the limits of the main job.
const (
	DefaultNAT        = "cone"
	DefaultNATTimeout = 300 * time.Second
)

// Config shapes a lab. Only Secret and Worker are needed.
type Config struct {
	// Secret is the deployment's. Services get it in their environment, and
	// the Invoke call is open only to its holders. Workers never get it.
	Secret string
	// Worker is the program that each invocation runs.
	Worker Command
	// Workers is how many are expected at once. It sets their GOMAXPROCS, so
	// that a thousand of them do not use up the machine's threads.
	Workers int

	// NAT is preserving, cone or symmetric, each perhaps ending in +reset, or
	// shares of them, as in "cone=90,symmetric=10".
	// For when to set NAT and WorkersPerNAT, see Local in package lockstep/lab.
	NAT           string
	WorkersPerNAT int
	NATTimeout    time.Duration // after which an idle mapping is dropped silently
	Lifetime      time.Duration // at which a worker is killed
	Memory        int64         // resident bytes above which a worker is killed
	// SubmitterNAT puts each coordinator behind a gateway. Off by default: see Local in package lockstep/lab.
	SubmitterNAT bool
	// LinkRate and LinkBurst are off by default: see lockstep.Job.
	LinkRate  int64 // a worker's bytes a second, each way; 0 for no cap
	LinkBurst int64 // bytes that it may move each way before that cap holds
	// RelayRate is the bytes a second, each way, of the one machine that all relays run on; 0 for no cap.
	RelayRate int64
	// LinkStep and ColdStart are off by default: see Local in package lockstep/lab.
	LinkStep  time.Duration // between the moments at which a capped link gets its bytes; 0 for evenly
	ColdStart time.Duration // the median wait for a new worker; 0 for none, or under Cloud for Lambda's
	// For when to set Cores, Concurrency and Faults, see Local in package lockstep/lab.
	Cores       float64 // a worker's CPU; 0 for no limit, or under Cloud for Lambda's
	Concurrency int     // workers at once, beyond which Invoke is throttled; 0 for no quota
	Faults      fault.Schedule
	// Cloud models Lambda: cold starts, CPU in proportion to memory, a queue in
	// place of throttling, and processes that are used again. StoreModel is its S3.
	// Off by default: see Local.ModelAWS in package lockstep/lab.
	Cloud bool

	// Plain runs everything on loopback, with no namespaces, NAT or caps on links.
	// Off by default: see Local.NoNamespaces in package lockstep/lab.
	Plain bool
	// MultiHost, if set, makes this lab one host of a lab that spans machines.
	// Off by default: see Hosts in package lockstep/lab.
	MultiHost *MultiHost

	// Events gets every line that a worker or service writes to its standard
	// output, and the lab's own events: one whole line a call, one call at a time.
	// It must not wait for the lab.
	Events io.Writer `json:"-"`
	// Stderr gets what they write to their standard error.
	Stderr io.Writer `json:"-"`
}

// ShapesNetwork reports whether c asks for anything that plain processes cannot give,
// if only for a default by name.
func (c Config) ShapesNetwork() bool {
	return c.NAT != "" || c.WorkersPerNAT != 0 || c.NATTimeout != 0 || c.LinkRate != 0 || c.SubmitterNAT ||
		slices.ContainsFunc(c.Faults.All(), func(f fault.Fault) bool { return f.Do.NeedsNetwork() })
}

// ErrNoNamespaces is wrapped by the error of a lab that could start only if it were Plain.
var ErrNoNamespaces = errors.New("NAT, caps on links and faults of the network need namespaces, which cannot be had here")

// Command is a program to run. It shows in ps as "lockstep" followed by Args.
type Command struct {
	Path string // the caller's own executable if empty
	Args []string
	Env  []string // added to the caller's environment
	// Input is its standard input.
	Input []byte
}

// MultiHost has the address and ports at which other machines reach a lab host.
type MultiHost struct {
	// Listen is where the host answers Invoke. Its address must be one of this
	// machine's that the others can reach: it is also the gateways' public one.
	Listen netip.AddrPort
	// FirstPort and LastPort bound the external ports of the gateways. Nothing
	// on the machine may use them.
	FirstPort, LastPort uint16
}

// StoreModelConfig says where the model of S3 listens, and which server it fronts.
type StoreModelConfig struct {
	Listen  netip.AddrPort
	Server  string // the S3 server's URL
	Workers int    // how many are expected at once
	// LimitShare is the share of a prefix's requests that a bucket takes. Zero means all of them.
	// A smaller share lets a few workers meet the limit that a thousand would: the slice took 24.5 s or more with its share,
	// and 10.2 with no limit. It is off because it only slows a job. Set it when few stand in for many. See
	// journal/yardsticks.md.
	LimitShare float64
	// RefusedShare is the share of all requests that are answered 503, however few there are.
	// It tests how clients back off, and is off because it only slows a job; no gain was measured. Set it to try a store that
	// refuses at random, as journal/large-requests.md does on a fake clock.
	RefusedShare float64
	// Seed, unless it is zero, fixes the stalls.
	Seed uint64
}

// Service is a process on the lab's public network.
type Service struct {
	Command
	Role identity.Role
	// Addresses come from Lab.Address. They are taken from any service that had them.
	Addresses []netip.Addr
	// Events, if set, gets this process's lines just after Config.Events does.
	Events io.Writer `json:"-"`
}
