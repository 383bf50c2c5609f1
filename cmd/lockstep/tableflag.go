package main

import (
	"errors"

	"github.com/spf13/pflag"

	"lockstep/internal/data/table"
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

func (t *tableFlag) Set(text string) error {
	if t.text != "" {
		return errors.New("it was given twice: to read several files as one table, list them in a file and pass @FILE, or pass a glob in quotes")
	}
	if text == "" {
		return errors.New("it names no table")
	}
	t.text = text
	source, err := table.Named(text)
	*t.url, *t.list = source.URL, source.List
	return err
}
