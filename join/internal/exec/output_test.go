package exec

import (
	"testing"

	"lockstep/join/internal/spec"
)

func TestAPartitionedOutputUsesTheMemoryThatAResumeAdds(t *testing.T) {
	const planned, room = 128 * spec.MiB, 10 * spec.MiB
	for _, c := range []struct{ room, plannedFor, memory, want int64 }{
		{room, planned, planned, room},
		{room, planned, 512 * spec.MiB, 58 * spec.MiB},
		{room, planned, 10 * spec.GiB, 256 * spec.MiB},
		{0, planned, 512 * spec.MiB, 0}, // a flat output
	} {
		if got := directoriesRoom(&spec.Job{}, &spec.Sizes{Directories: c.room, PlannedFor: c.plannedFor}, 2, c.memory); int64(got) != c.want {
			t.Errorf("%+v: it has %d", c, got)
		}
	}
}
