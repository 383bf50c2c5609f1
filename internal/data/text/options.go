package text

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/lazy"
)

// Options are what a user says of a table's text. They follow its name, as in calls.txt#delim=;&skip=2. What is not said is found out.
type Options struct {
	// Given is false if nothing was said.
	Given  bool
	Format Format
	// Types are by path, such as info.AF. The empty path stands for all others.
	Types map[string]string
	// Declared are more types, of columns that the files need not have.
	Declared map[string]string

	said                 []string
	delimiter, quote     *byte
	header, backslash    *bool
	isLastLineWhole      bool
	skip                 *int
	comment, null, empty string
	names                []string
	guess                string
	dates                Reading
}

var optionsMark = lazy.Compile(`#[a-z]+=[^/]*$`)

// CutOptions divides a table's name into its URL and its options, which keep their #. They have no slash, and begin with a known name.
func CutOptions(name string) (url, options string) {
	if at := optionsMark().FindStringIndex(name); at != nil {
		if first, _, _ := strings.Cut(name[at[0]+1:], "="); setters[first] != nil {
			return name[:at[0]], name[at[0]:]
		}
	}
	return name, ""
}

var setters = map[string]func(o *Options, value string) error{
	"format": func(o *Options, value string) error {
		if o.Format = suffixes[value]; o.Format == "" {
			return fmt.Errorf("choose from %s", sortedKeys(grammars))
		}
		return nil
	},
	"delim": func(o *Options, value string) (err error) {
		o.delimiter, err = character(value, map[string]byte{"tab": '\t', `\t`: '\t', "space": ' '})
		return err
	},
	"quote": func(o *Options, value string) (err error) {
		o.quote, err = character(value, map[string]byte{"none": 0, "": 0})
		return err
	},
	"escape": func(o *Options, value string) error {
		if o.backslash = new(value == "backslash" || unescape(value) == `\`); !*o.backslash && value != "none" {
			return errors.New("it must be backslash or none")
		}
		return nil
	},
	"lastline": func(o *Options, value string) error {
		if o.isLastLineWhole = value == "whole"; !o.isLastLineWhole {
			return errors.New("it must be whole")
		}
		return nil
	},
	"header": func(o *Options, value string) error {
		has, err := strconv.ParseBool(value)
		if o.header = &has; err != nil {
			return errors.New("it must be true or false")
		}
		return nil
	},
	"skip": func(o *Options, value string) error {
		lines, err := strconv.Atoi(value)
		if o.skip = &lines; err != nil || lines < 0 {
			return errors.New("it must be a number of lines")
		}
		return nil
	},
	"empty": func(o *Options, value string) error {
		if o.empty = value; value != keepEmpty && value != skipEmpty {
			return errors.New("it must be keep or skip")
		}
		return nil
	},
	"comment": func(o *Options, value string) error { o.comment = unescape(value); return nil },
	"null":    func(o *Options, value string) error { o.null = unescape(value); return nil },
	"names": func(o *Options, value string) error {
		for name := range strings.SplitSeq(value, ",") {
			o.names = append(o.names, unescape(name))
		}
		return nil
	},
	"dates": func(o *Options, value string) error {
		if o.dates = map[string]Reading{"dmy": dayFirst, "mdy": monthFirst}[value]; o.dates == 0 {
			return errors.New("it must be dmy or mdy")
		}
		return nil
	},
	"types": func(o *Options, value string) error {
		for _, entry := range typeEntry().FindAllString(value, -1) {
			colon := strings.LastIndex(entry, ":")
			name, err := typeNamed(strings.TrimSpace(entry[colon+1:]))
			if err != nil {
				return err
			}
			o.Types[unescape(entry[:max(colon, 0)])] = name
		}
		return nil
	},
}

// typeEntry ends at a comma, unless that is a decimal's.
var typeEntry = lazy.Compile(`(\(\d+,\d+\)|[^,])+`)

// ParseOptions reads what CutOptions has returned.
func ParseOptions(text string) (*Options, error) {
	o := &Options{Given: text != "", Types: map[string]string{}}
	for option := range strings.FieldsFuncSeq(strings.TrimPrefix(text, "#"), func(r rune) bool { return r == '&' }) {
		name, value, _ := strings.Cut(option, "=")
		if setters[name] == nil {
			return nil, fmt.Errorf("there is no option %q: choose from %s", name, sortedKeys(setters))
		}
		o.said = append(o.said, name)
		if err := setters[name](o, value); err != nil {
			return nil, fmt.Errorf("the option %q is not valid: %w", option, err)
		}
	}
	return o, nil
}

// suit refuses an option that a format would ignore.
func (o *Options) suit(format Format) error {
	for _, name := range o.said {
		if !slices.Contains(strings.Fields("format types "+grammars[format].options), name) {
			return fmt.Errorf("the format %s has no option %q", format, name)
		}
	}
	return nil
}

// escapes returns those that may go with a quote, the usual one first.
func (o *Options) escapes(quote byte) []byte {
	switch {
	case o.backslash != nil && *o.backslash:
		return []byte{'\\'}
	case o.backslash != nil || quote == 0:
		return []byte{quote}
	}
	return []byte{quote, '\\'}
}

func character(value string, named map[string]byte) (*byte, error) {
	if b, known := named[value]; known {
		return &b, nil
	}
	if value = unescape(value); len(value) != 1 || value[0] >= 0x80 || strings.ContainsAny(value, "\r\n\x00") {
		return nil, errors.New("it must be one ASCII character")
	}
	return new(value[0]), nil
}

func unescape(value string) string {
	if plain, err := url.PathUnescape(value); err == nil {
		return plain
	}
	return value
}

var inOption = strings.NewReplacer("%", "%25", "&", "%26", ",", "%2C", "/", "%2F").Replace

// advise tells how to give an option.
func advise(format string, args ...any) string {
	return fmt.Sprintf("add #%s to the table's name", fmt.Sprintf(format, args...))
}

func sortedKeys[K ~string, V any](m map[K]V) string {
	var names []string
	for _, name := range slices.Sorted(maps.Keys(m)) {
		names = append(names, string(name))
	}
	return strings.Join(names, ", ")
}
