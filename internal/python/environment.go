package python

import (
	"os"
	"regexp"
	"slices"
	"strconv"

	"lockstep/internal/python/library"
)

// A launcher, a lab host or a script that starts Python gives steps variables that the submitter does not have. One that has had the same
// value in all of a job's workers is a setting, and a later command compares it. One that has not tells workers apart, as the number of a task does.

// environment has the versions that workers have of the variables that steps have looked up, by name.
type environment map[string]uint64

// varies is the version of a variable in which workers have differed.
const varies = 1

// saltOf is given the time at which a job began.
func saltOf(began int64) string { return strconv.FormatInt(began, 10) }

// news returns what a plan has yet to learn of some variables. e is the worker's own, which keeps each slow hash.
func (e environment) news(told orders, python library.Environ, names []string) environment {
	news := environment{}
	for _, name := range names {
		was, known := told.Used.Environment[name]
		if was == varies || name == anyVariable || arrayIndex.MatchString(name) {
			continue
		}
		if _, has := e[name]; !has {
			e[name] = python.Version(saltOf(told.Began), name)
		}
		if !known || was != e[name] {
			news[name] = e[name]
		}
	}
	return news
}

// inCapitals matches what is spelled as variables usually are.
var inCapitals = regexp.MustCompile(`^[A-Z][A-Z0-9_]+$`).MatchString

// namedVariables returns those that count without a look-up: TZ and the names that the program spells in capitals, also if they are not set,
// and any other that was set on the way from the worker to its Python. A mere prefix could match what a launcher says of its session.
func (c *child) namedVariables(python library.Environ, unseen bool) []string {
	if _, has := c.named[unseen]; !has {
		names := slices.DeleteFunc(c.args.namedVariables(python, unseen), func(name string) bool { return name != "TZ" && python[name] == os.Getenv(name) })
		for _, word := range wordsIn(c.args.ownText()) {
			if unseen && inCapitals(word) && isSetting(word) {
				names = append(names, word)
			}
		}
		c.named[unseen] = names
	}
	return c.named[unseen]
}

// add takes in a rank's news.
func (e environment) add(news environment) {
	for name, version := range news {
		if was, known := e[name]; known && was != version {
			version = varies
		}
		e[name] = version
	}
}

// settings returns the variables that a later command compares.
func (e environment) settings() library.Versions {
	settings := library.Versions{}
	for name, version := range e {
		if version != varies {
			settings[library.VariableKey(name)] = version
		}
	}
	return settings
}
