package mem

import "testing"

// The race detector's check of pointers is what would fail.
func TestNoNumbersAreSeenAtTheEndOfABuffer(t *testing.T) {
	buffer := new(struct{ Data []byte }) // so that it is on the heap
	buffer.Data = make([]byte, 64)
	if numbers := View[int64](buffer.Data[60:60]); numbers != nil {
		t.Error(numbers)
	}
}
