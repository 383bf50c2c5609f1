package report

import (
	"regexp"
	"strings"
)

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// RunIDFlag returns the flag that gives an id, as it is typed into a shell.
func RunIDFlag(id string) string {
	if !plainWord.MatchString(id) {
		id = "'" + strings.ReplaceAll(id, "'", `'\''`) + "'"
	}
	return "--run-id " + id
}
