package socket

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestAConnectionOnWhichNothingMovesIsGivenUp(t *testing.T) {
	conn, _ := net.Pipe()
	_, writing := PatientWriter{conn, time.Millisecond}.Write([]byte{1})
	_, reading := PatientReader{conn, time.Millisecond}.Read([]byte{1})
	if !errors.Is(writing, os.ErrDeadlineExceeded) || !errors.Is(reading, os.ErrDeadlineExceeded) {
		t.Errorf("writing: %v; reading: %v", writing, reading)
	}
}
