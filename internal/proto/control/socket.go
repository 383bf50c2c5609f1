package control

import (
	"math"
	"time"
)

// NoEvidence is the first result of Silence if the kernel does not tell.
const NoEvidence time.Duration = math.MaxInt64
