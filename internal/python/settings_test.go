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

func TestANameThatOnlyResemblesASessionsOrACredentialsIsASetting(t *testing.T) {
	for want, names := range map[bool][]string{
		true:  {"FROM_SCRATCH", "ROOT_NODE_NAME", "MISSING_TOKEN", "USE_PASSWORD", "LC_MS", "term", "columns", "host", "path", "temp", "token"},
		false: {"SCRATCH", "LOCAL_SCRATCH", "MY_NODE_NAME", "HF_TOKEN", "hf_token", "PGPASSWORD", "LC_ALL", "https_proxy", "TERM", "AWS_SESSION_TOKEN"},
	} {
		for _, name := range names {
			if isSetting(name) != want {
				t.Errorf("%s is a setting: %v", name, !want)
			}
		}
	}
}
