package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"lockstep/store"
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

func (t *tableFlag) Set(text string) (err error) {
	if t.text != "" {
		return errors.New("it was given twice: to read several files as one table, list them in a file and pass @FILE, or pass a glob in quotes")
	}
	if text == "" {
		return errors.New("it names no table")
	}
	t.text = text
	if path, isList := strings.CutPrefix(text, "@"); isList {
		*t.list, err = readList(path)
		return err
	}
	*t.url = store.AbsoluteGlob(text)
	return nil
}

// readList returns the lines of a file that are not blank, with the URL that
// begins each made absolute.
func readList(path string) (lines []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		fields := strings.Split(strings.TrimRight(line, "\r\n"), "\t")
		if fields[0] != "#columns" {
			fields[0] = store.AbsoluteGlob(fields[0])
		}
		lines = append(lines, strings.Join(fields, "\t"))
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s lists no files", path)
	}
	return lines, nil
}
