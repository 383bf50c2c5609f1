package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/query"
)

// tableFlag names an input table: by a URL, which may be a glob, or as @FILE.
type tableFlag struct {
	text string
	url  *string
	list *[]string
}

// addTableFlag adds --name. It sets either url, or list to the lines of @FILE.
// The file is read here, since no other process of the job may be able to, and
// its name is not passed on: the same lines make the same job.
func addTableFlag(flags *pflag.FlagSet, name string, url *string, list *[]string) {
	flags.Var(&tableFlag{url: url, list: list}, name, "the "+name+" table: a `URL`, a glob in quotes, or @FILE with one URL a line")
}

func (t *tableFlag) Type() string   { return "URL" }
func (t *tableFlag) String() string { return t.text }

const aboutSeveralFiles = "to read several files as one table, list them in a file and pass @FILE, or pass a glob in quotes"

func (t *tableFlag) Set(text string) error {
	if t.text != "" {
		return errors.New("it was given twice: " + aboutSeveralFiles)
	}
	if text == "" {
		return errors.New("it names no table")
	}
	t.text = text
	source, err := listing.Named(text)
	*t.url, *t.list = source.URL, source.List
	return err
}

// namedTables is a tableFlag for each table of a query, as NAME=URL.
type namedTables struct {
	given  []string
	tables map[string]query.Table
}

func (n *namedTables) Type() string       { return "NAME=URL" }
func (n *namedTables) String() string     { return strings.Join(n.given, " ") }
func (n *namedTables) GetSlice() []string { return n.given }

func (n *namedTables) Set(text string) error {
	name, url, found := strings.Cut(text, "=")
	if !found || name == "" || strings.Contains(name, "/") { // The = may be that of a partition in a path.
		return errors.New("give the table's name in the query first, as in calls=data/calls")
	}
	for other := range n.tables {
		if columnar.SameName(name, other) {
			return fmt.Errorf("there is a table %q already: %s", other, aboutSeveralFiles)
		}
	}
	var t query.Table
	err := (&tableFlag{url: &t.URL, list: &t.List}).Set(url)
	n.given, n.tables[name] = append(n.given, text), t
	return err
}
