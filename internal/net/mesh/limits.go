package mesh

import (
	"time"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/punch"
	"lockstep/internal/net/relay"
)

// No timer here declares a path dead, since a worker that is short of CPU would
// declare them all dead. That takes the kernel's evidence: see package heal. These
// timers only decide when to try something more as well.
const (
	registerTimeout = time.Minute
	checkInterval   = 250 * time.Millisecond // between looks at anything that has to be polled

	// Dialling.
	dialInterval      = 60 * time.Microsecond
	dialBurst         = 256
	synResendTime     = 1250 * time.Millisecond // by when the kernel has sent a SYN twice
	dialTimeout       = heal.MaxBackoff         // after which an unanswered socket is replaced
	callInterval      = 4 * time.Second         // between reminders to a peer that its link is broken
	callsAtOnce       = 8                       // broken links, beyond which they take turns, so that a network in trouble does not swamp the rendezvous
	handshakeTimeout  = time.Minute
	maxHandshakes     = 32              // begun by this end and not yet answered
	handshakeSlotTime = 2 * time.Second // after which one no longer counts towards that
	fewPending        = 16              // handshakes: with more, a missing link is probably just late

	// Guessing ports.
	guessForAll   = 16 // up to this many peers, a symmetric end punches them all
	helpersWanted = 8  // beyond it, this many
	maxSprays     = 3
	sprayTime     = 4 * time.Second
	guessesAtOnce = 64
	guessTimeout  = 40 * time.Millisecond // the least that a guess waits for its answer
	// Most pairs are joined within quickGuesses. The others' answers are likely to be queued behind rows,
	// so later guesses wait patientGuess times as long, and half as many times more are open.
	quickGuesses, patientGuess = punch.Sprayed, 8

	// Falling back. A fallback that is due waits while the worker is busy with
	// other links, but not for longer than its limit.
	multiHopAfter = 400 * time.Millisecond
	multiHopLimit = 4 * time.Second
	maxAsked      = 12 // neighbours asked about one peer
	maxDistance   = 3  // links in a multi-hop route: symmetric, cone, cone, symmetric
	relayAfter    = 1500 * time.Millisecond
	relayLimit    = 30 * time.Second
	relayTimeout  = relay.Timeout
	refuseAfter   = 10 * time.Second // with RequireDirect

	// Going through the store.
	strandedAfter = time.Second // a link has gone silent. By then the coordinator has said if its other end is dead
	// The store is taken to make an all-to-all leastSlowdown times as long, and storeSlowdown times more for each
	// second of its round trip, since a join makes two of those while its links would exchange for a few seconds.
	leastSlowdown, storeSlowdown = 2.5, 0.5
	weakShare                    = 64       // a rank may use 1/weakShare of its link on weak routes
	leastBurst                   = 16 << 10 // or so many bytes a second
	bulkTime                     = 2 * time.Second
	timingGap                    = 50 * time.Millisecond  // between data and the Timing frame that follows it
	timingGapPerPeer             = 5 * time.Millisecond   // between two such frames to one neighbour, for each neighbour
	slowAfter                    = 200 * time.Millisecond // on top of the store's round trip
	tunnelAfter                  = 500 * time.Millisecond // the same for making a tunnel
	slowFor                      = time.Minute
	// A route that carries no data, but only grants and the like, need not be quick. It is timed seldom, and only to find that it is dead.
	signalGap, deadAfter = time.Second, 5 * time.Second

	// Reporting neighbours as unreachable.
	reportInterval = checkInterval
	tunnelTime     = 2 * synResendTime // to connect to a relay and shake hands through it
	joinTime       = 12 * time.Second  // for a new worker to register; longer than refuseAfter

	// Forwarding.
	maxHops       = 2*maxDistance - 1 // two legs of the grid, each a multi-hop route
	forwardMemory = 16 << 20          // shared out among the neighbours as credit
	minWindow     = 256 << 10
	maxWindow     = 4 << 20
	// lossDelay is how long a broken link's losses wait to be reported. At the end
	// of a job every link breaks, and by then this worker has been dismissed too.
	lossDelay = heal.ResetPause

	transferSize = 256 << 10 // of one write
)
