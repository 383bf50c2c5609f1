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

func TestWorkersOfOneGiBOrMoreCanSendARowOf24MiBWithAllTheirMatchers(t *testing.T) {
	for memory := int64(GiB); memory <= 10*GiB; memory += 64 * MiB {
		if largest := (Budget{}).LargestRow(memory, MostMatchers(memory), true); largest < 24*MiB {
			t.Errorf("with %d MiB a row may have %d KiB", memory/MiB, largest/KiB)
		}
	}
	for memory, want := range map[int64]int{64 * MiB: 1, 2 * GiB: 4, 4 * GiB: 8, 10 * GiB: 8} {
		if got := MostMatchers(memory); got != want {
			t.Errorf("%d MiB have %d matchers", memory/MiB, got)
		}
	}
}
