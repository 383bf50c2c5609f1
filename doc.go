// Package lockstep runs bulk-synchronous programs on short-lived workers that
// accept no connections and may die at any time.
//
// A job has a fixed number of ranks, which go through numbered rounds
// together. In each round every rank runs the [Program]'s Step, in which it may
// exchange data with the others, save state and write output. A round is saved
// once every rank has finished it, and no rank starts the next before that.
// Between rounds the program's Plan decides whether there is another.
//
// When a worker dies, another takes its rank and runs the step again from the
// last saved round, while the others carry on. For that to work a step must be
// deterministic in what it sends: given the same state and plan, it must call
// the same collectives and send each rank the same batches in the same order.
// A step that does not is detected, and costs the whole round or fails the
// job; it never gives a wrong answer.
//
// The collectives are methods of [Round], and move bytes. Functions of the same
// names, such as [Reduce], move Go values, and so does [Deliver], which sends
// messages to chosen ranks. [AllReduceArray], [ReduceScatter] and [BroadcastArray]
// move long slices of numbers at the speed of the links.
//
// [Run] runs a job from Go, on this machine or on AWS Lambda, and [DryRun] says
// what it would take. The command `lockstep run` runs one from an executable
// that only calls [Main].
package lockstep
