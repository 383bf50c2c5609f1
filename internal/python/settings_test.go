package python

import (
	"bytes"
	"testing"

	"lockstep"
)

func TestTheLogHasNeitherAVariablesValueNorADigestThatAnotherJobShares(t *testing.T) {
	const value = "postgres://lab:sesame@db"
	t.Setenv("DATABASE_URL", value)
	var one, other settings
	one.add(Args{}, []string{"DATABASE_URL"})
	other.add(Args{}, []string{"DATABASE_URL"})
	if bytes.Contains(lockstep.Encode(one), []byte("sesame")) || bytes.Equal(one.Digests["DATABASE_URL"], other.Digests["DATABASE_URL"]) {
		t.Errorf("two jobs keep %v and %v", one, other)
	}
}
