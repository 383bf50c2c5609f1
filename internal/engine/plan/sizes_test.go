package plan

import (
	"testing"
)

func TestAPartitionedOutputUsesTheMemoryThatAResumeAdds(t *testing.T) {
	const planned, room = 128 * MiB, 10 * MiB
	for _, c := range []struct{ room, plannedFor, memory, want int64 }{
		{room, planned, planned, room},
		{room, planned, 512 * MiB, 58 * MiB},
		{room, planned, 10 * GiB, 256 * MiB},
		{0, planned, 512 * MiB, 0}, // a flat output
	} {
		if got := (&Sizes{Directories: c.room, PlannedFor: c.plannedFor}).DirectoriesRoom(c.memory); int64(got) != c.want {
			t.Errorf("%+v: it has %d", c, got)
		}
	}
}
