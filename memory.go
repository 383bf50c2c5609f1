package lockstep

import "lockstep/internal/limits"

// ProgramMemory returns how many bytes a step may plan to hold on a worker with
// this limit, which is Saved.Memory or Round.Memory. The rest is for the runtime's
// buffers and for Go's collector.
func ProgramMemory(limit int64) int64 { return limits.BudgetOf(limit).Program }
