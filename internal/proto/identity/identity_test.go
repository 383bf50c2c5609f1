package identity

import (
	"strings"
	"testing"
)

func TestOnlyAKeyOfFullLengthIsASecret(t *testing.T) {
	for secret, good := range map[string]bool{
		NewSecret():                      true,
		strings.Repeat("5A", 32):         true,
		"":                               false,
		"sixteen letters!":               false,
		strings.Repeat("5a", 31):         false,
		strings.Repeat("a password ", 6): false,
	} {
		if _, err := NewAuthority(secret); (err == nil) != good {
			t.Errorf("for %q the error is %v", secret, err)
		}
	}
}
