package library

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// stretching makes each guess at a value cost what one at a well-kept password does, since the log may have more readers than the environment.
const stretching = 600_000

// Digest stands for the value of one of this process's environment variables. It is empty if that is not set.
func Digest(salt, name string) []byte {
	value, isSet := os.LookupEnv(name)
	if !isSet {
		return nil
	}
	digest, _ := pbkdf2.Key(sha256.New, value, []byte(salt+name), stretching, 16) // It fails only for bad lengths.
	return digest
}

// VariableKey returns the key of an environment variable in Versions.
func VariableKey(name string) string { return "$" + name }

// VariableVersion returns a Digest as Versions have it.
func VariableVersion(salt, name string) uint64 {
	if digest := Digest(salt, name); digest != nil {
		return binary.LittleEndian.Uint64(digest)
	}
	return 0
}
