package leftover

// These tests are in our own module, which is otherwise no program.
func init() { programs = func() []string { return []string{"lockstep/internal/leftover_test."} } }
