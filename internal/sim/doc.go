// Package sim tests the protocol in a world that a seed decides.
//
// It drives the real machine.Machine with its failure detector, and each
// worker's real exchange.Machine and route.Table. Models of the worker's few
// rules and of the mesh's links join them. Frames are forwarded on the grid, and
// are lost, repeated and overtaken; connections break, writes are slow, workers
// are cut off, and workers and coordinators die, freeze and wake. The promises
// are checked at every step. There are three model programs: ring, whose ranks keep
// their work, lookup, whose ranks may leave it to others, and chores, which runs on any
// number. An asker adds calls and second copies to a step. To replay a failure with its events:
//
//	go test ./internal/sim -run TestSeeds -seed 1234 -v
package sim
