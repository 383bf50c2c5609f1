package report

import (
	"strings"

	"lockstep/internal/lazy"
)

var plainWord = lazy.Compile(`^[\w@%+=:,./-]+$`)

// RunIDFlag returns the flag that gives an id, as it is typed into a shell.
func RunIDFlag(id string) string {
	if !plainWord.MatchString(id) {
		id = "'" + strings.ReplaceAll(id, "'", `'\''`) + "'"
	}
	return "--run-id " + id
}
