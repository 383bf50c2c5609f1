// Package engine has the tests that take whole joins through the packages below it. docs/engine.md explains those.
//
//	front/join, front/query   make a query of a job's arguments, the latter with sql and optimize
//	flow                      cuts a query into steps
//	planner                   cuts a step into rounds, by its estimates of time and memory
//	schedule                  deals a round's work to the ranks, and decides which results count
//	plan                      what the coordinator and the workers tell each other of a round
//	run                       does one rank's share, with the operators in op
package engine
