package library

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"strconv"
	"strings"
)

// stretching makes each guess at a value cost what one at a well-kept password does, since the log may have more readers than the environment.
const stretching = 600_000

// Defaults are set for Python unless the user has set them. With one seed, hash() agrees on all ranks.
// Without a number of threads, NumPy and pyarrow would start one for each core of the machine.
func Defaults(threads int) []string {
	return []string{"PYTHONHASHSEED=0", "OMP_NUM_THREADS=" + strconv.Itoa(max(threads, 1))}
}

// Environ has a process's environment variables. Python's are not those of its worker if a script starts it.
type Environ map[string]string

// OwnEnviron returns this process's.
func OwnEnviron() Environ {
	own := Environ{}
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		own[name] = value
	}
	return own
}

// Digest stands for the value of a variable. It is empty if that is not set.
func (e Environ) Digest(salt, name string) []byte {
	value, isSet := e[name]
	if !isSet {
		return nil
	}
	digest, _ := pbkdf2.Key(sha256.New, value, []byte(salt+name), stretching, 16) // It fails only for bad lengths.
	return digest
}

// VariableKey returns the key of an environment variable in Versions.
func VariableKey(name string) string { return "$" + name }

// Version returns a Digest as Versions have it.
func (e Environ) Version(salt, name string) uint64 {
	if digest := e.Digest(salt, name); digest != nil {
		return binary.LittleEndian.Uint64(digest)
	}
	return 0
}
