// Package descriptors is the budget for file descriptors: how a worker and a
// service each share out the ones that they may hold.
package descriptors

// A worker's descriptors go to its links, to its store, and to a few fixed uses.
const (
	// PerWorker is the limit that a function platform sets.
	PerWorker = 1024

	// fixed covers the standard streams, Go's own, the connections to the platform,
	// the coordinator and the rendezvous, and the mesh's listeners.
	fixed = 19
	// leastForStore is what the links must leave the store in any case.
	leastForStore = 3

	// MaxFullMesh is the most ranks that may each have a link to every other. It
	// leaves a few descriptors for relays and for guessing ports.
	MaxFullMesh = 1000
)

// ForLinks returns how many sockets the mesh may hold in a process with that limit.
func ForLinks(limit int) int { return limit - fixed - leastForStore }

// ForStore returns how many connections or files so many links leave a worker's store.
func ForStore(links int) int { return PerWorker - fixed - links }

// ForRendezvous returns to how many rendezvous a worker with so many links may stay connected, and still start a Python process.
func ForRendezvous(links int) int { return max(ForStore(links)-leastForStore, 1) }

// ForShortcuts returns how many links a worker may add to those of its neighbours on the grid.
// It leaves the store all that it wants, and the mesh enough to reach relays and to guess ports.
func ForShortcuts(neighbours int) int {
	const forStore, forRepairs = 64, 32
	return PerWorker - fixed - forStore - forRepairs - neighbours
}

// ForWorkers returns how many workers a service with that limit may serve at once.
func ForWorkers(limit int) int { return limit * 2 / 3 }

// ForUnauthenticated returns how many more connections it may hold that have yet to
// show a certificate. What these two leave is for the service's own use.
func ForUnauthenticated(limit int) int { return limit / 4 }
