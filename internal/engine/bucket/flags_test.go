package bucket

import (
	"slices"
	"testing"
)

func TestOneSavedFlagThatIsLostOrSetWronglyIsNoticed(t *testing.T) {
	saver := arrived(t, 1, 20)
	for number := int32(0); number < saver.nullKey(); number += 2 {
		saver.Matched.Set(number)
	}
	for bit := range 8 {
		saved := slices.Concat(saver.flags()[0].parts...)
		saved[len(saver.flags()[0].parts[0])] ^= 1 << bit
		if arrived(t, 2, 20).addFlags(map[int][]byte{0: saved}) == nil {
			t.Errorf("flag %d was taken", bit)
		}
	}
}
