// Package lazy puts off work that every process would do as it starts, and that few of them need.
// A job starts one for each worker and service. See journal/starting-a-job.md.
package lazy

import (
	"regexp"
	"sync"
)

// Regexp is a constant expression that is compiled when it is first used. Call it for a method that it lacks.
type Regexp func() *regexp.Regexp

// Compile is [regexp.MustCompile] for a package's variable.
func Compile(expression string) Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

// MatchString is [regexp.Regexp.MatchString].
func (r Regexp) MatchString(s string) bool { return r().MatchString(s) }
