package s3store

import (
	"time"

	"lockstep/store/internal/request"
)

// The timers of uploads, diagnoses and fences. Those of single requests are in package request.
const (
	// abortTimeout bounds the removal of an upload that was given up. Discard gets what is left.
	abortTimeout = 2 * time.Second
	// probeTimeout bounds the first request about a read that has failed, so that an outage is not waited for twice.
	probeTimeout = 5 * time.Second
	// completingPause is the longest pause while waiting for another caller's Publish.
	completingPause = time.Second
	// stuckCompletion is how long the store may be at work on a completion before it is asked to begin again.
	stuckCompletion = request.RetryTimeout / 2
	// longestCompletion is how long one may go on unseen. Amazon says "several minutes".
	longestCompletion = 5 * time.Minute
	// stuckLanding ends the wait for one. It leaves time to ask again after longestCompletion.
	stuckLanding = longestCompletion + request.RetryTimeout
	// firstLease is how long a remover has for its look and its removals. The store's time may be told 2 s late.
	firstLease = 4 * time.Second
	// leaseMargin is for a store that counts in whole seconds, and for a removal that it has just accepted.
	leaseMargin = 2 * time.Second
)
