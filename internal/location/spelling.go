package location

import (
	"iter"

	"lockstep/internal/joblog"
)

// Spellings yields the arguments that mean the same to a program as those given.
type Spellings func(args []byte) iter.Seq[[]byte]

// Spelling returns a command's arguments as the claim's job spelled them, or unchanged if it is another job. same may be nil.
func (c Claim) Spelling(program string, args []byte, same Spellings) []byte {
	isTheJobs := func(args []byte) bool {
		return hashOf(joblog.Spec{Program: program, Args: args, Ranks: c.Ranks}) == c.Command
	}
	if same == nil || c.Command == "" || isTheJobs(args) {
		return args
	}
	for spelling := range same(args) {
		if isTheJobs(spelling) {
			return spelling
		}
	}
	return args
}
