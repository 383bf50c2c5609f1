package python

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/lazy"
)

// A program declares what it reads in comments, and not in a function, since the machine
// that submits a job need not have Python, nor the libraries that the program imports.
var (
	declaration = lazy.Compile(`^#[ \t]*lockstep-input:(.*)$`)
	// meantForUs matches a comment that may have been meant as one. To pass over it would leave an input unchecked.
	meantForUs = lazy.Compile(`(?i)lockstep[-_]|lockstep\W*inputs?\s*[:=]`)
)

// declarations returns the URLs that the modules declare, in which {args} is still to be replaced.
func (s Source) declarations() (urls []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(s.Modules)) {
		for c := range comments(string(s.Modules[name].Source)) {
			switch match := declaration().FindStringSubmatch(c.text); {
			case match != nil && c.alone:
				if url := strings.TrimSpace(match[1]); url != "" && !slices.Contains(urls, url) {
					urls = append(urls, url)
				}
			case meantForUs.MatchString(c.text) && (c.line > 1 || !strings.HasPrefix(c.text, "#!")):
				return nil, fmt.Errorf("%s, line %d: the comment %q is not understood. To declare an input, "+
					"write `# lockstep-input: URL` on a line of its own. Otherwise reword the comment", s.Modules[name].Path, c.line, c.text)
			}
		}
	}
	return urls, nil
}

// A comment runs from its # to the end of its line.
type comment struct {
	text  string
	line  int
	alone bool // with no code before it
}

var (
	lineEnds     = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	formatPrefix = lazy.Compile(`(?i)(?:^|[^\pL\pN_])(?:[ft]r?|r[ft])$`)
)

// comments yields those of Python's source. It knows no more of the language than where strings begin and end.
func comments(source string) iter.Seq[comment] {
	text := lineEnds.Replace(strings.TrimPrefix(source, "\ufeff"))
	return func(yield func(comment) bool) {
		// open has what is to close each string and bracket that the text is in. The end of a format spec is a colon here.
		type nest struct {
			end       string
			formatted bool
		}
		var open []nest
		line, counted := 1, 0
		for i := 0; i < len(text); i++ {
			var in nest
			if len(open) > 0 {
				in = open[len(open)-1]
			}
			c, rest := text[i], text[i:]
			inSpec, inString := in.end == ":", strings.ContainsAny(in.end, `'"`)
			switch {
			case inString && c == '\\' && !strings.HasPrefix(rest, `\{`), inString && strings.HasPrefix(rest, "{{"):
				i++
			case inSpec && c == '}', inString && c == '\n' && len(in.end) == 1:
				open = open[:len(open)-1]
			case !inSpec && in.end != "" && strings.HasPrefix(rest, in.end):
				open, i = open[:len(open)-1], i+len(in.end)-1
			case (inString || inSpec) && in.formatted && c == '{':
				open = append(open, nest{"}", true})
			case inString || inSpec:
			case in.formatted && c == ':':
				open[len(open)-1].end = ":"
			case c == '(' || c == '[' || c == '{':
				open = append(open, nest{end: closers[c]})
			case c == '\'' || c == '"':
				quote := strings.Repeat(string(c), 3)
				if !strings.HasPrefix(rest, quote) {
					quote = string(c)
				}
				open, i = append(open, nest{quote, formatPrefix.MatchString(text[max(i-3, 0):i])}), i+len(quote)-1
			case c == '#':
				whole, _, _ := strings.Cut(rest, "\n")
				line, counted = line+strings.Count(text[counted:i], "\n"), i
				if !yield(comment{whole, line, strings.TrimSpace(text[strings.LastIndexByte(text[:i], '\n')+1:i]) == ""}) {
					return
				}
				i += len(whole) - 1
			}
		}
	}
}

var closers = map[byte]string{'(': ")", '[': "]", '{': "}"}
