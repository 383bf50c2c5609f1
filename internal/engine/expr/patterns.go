package expr

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"lockstep/internal/data/columnar/mem"
)

func patternFunctions() []function {
	lowered := func(op Op, operands int) func(Builder, []*Expr) (*Expr, error) {
		return taking(operands, operands, func(b Builder, args []*Expr) (*Expr, error) {
			var all []*Expr
			for _, arg := range args { // The escape too, which the pattern has in lower case.
				lower, err := b.Call("lower", arg)
				if err != nil {
					return nil, nil
				}
				all = append(all, lower)
			}
			return b.Call(op, all...)
		})
	}
	return []function{
		{
			Entry: Entry{Name: OpLike, Usage: "text [NOT] LIKE pattern", About: "`%` is any characters, and `_` one", Meaning: MatchesPattern},
			forms: formOf(liking, Boolean, Varchar, Varchar), fails: neverFails,
		},
		{Entry: Entry{Name: OpILike, Usage: "text [NOT] ILIKE pattern", About: "Regardless of case", Meaning: Expands}, expand: lowered(OpLike, 2)},
		{
			Entry: Entry{Name: "like_escape", Usage: "like_escape(text, pattern, escape)", About: "Also `LIKE pattern ESCAPE escape`", Meaning: MatchesPattern},
			forms: formOf(fixed(likeEscaped), Boolean, Varchar, Varchar, Varchar), fails: mayFail,
		},
		{Entry: Entry{Name: "ilike_escape", Usage: "ilike_escape(text, pattern, escape)", Meaning: Expands}, expand: lowered("like_escape", 3)},
		regexpFunction(Entry{
			Name: "regexp_matches", Usage: "regexp_matches(text, pattern[, options])",
			About: "Also `text ~ pattern` and `!~`. Patterns have [RE2's syntax](https://github.com/google/re2/wiki/Syntax). The options are `i` to ignore case, `s` to let `.` match a line break, and `l` for a literal",
		}, [][]Kind{{Boolean, Varchar, Varchar}}, matchRegexps),
		regexpFunction(Entry{Name: "regexp_full_match", Usage: "regexp_full_match(text, pattern[, options])", About: "Also `text [NOT] SIMILAR TO pattern`"},
			[][]Kind{{Boolean, Varchar, Varchar}}, matchRegexps),
		regexpFunction(Entry{Name: "regexp_extract", Usage: "regexp_extract(text, pattern[, group][, options])", About: "Empty if nothing matches"},
			[][]Kind{{Varchar, Varchar, Varchar}, {Varchar, Varchar, Varchar, Integer}}, extractMatches),
		regexpFunction(Entry{Name: "regexp_replace", Usage: "regexp_replace(text, pattern, new[, options])", About: "The first match, or all with the option `g`. In `new`, `\\1` is the first group"},
			[][]Kind{{Varchar, Varchar, Varchar, Varchar}}, replaceMatches),
		regexpFunction(Entry{Name: "regexp_extract_all", Usage: "regexp_extract_all(text, pattern[, group])", About: "A list"},
			[][]Kind{{List, Varchar, Varchar}, {List, Varchar, Varchar, Integer}}, listingParts((*matcher).allMatches)),
		regexpFunction(Entry{Name: "regexp_split_to_array", Aliases: []Op{"string_split_regex", "str_split_regex"}, Usage: "regexp_split_to_array(text, pattern[, options])"},
			[][]Kind{{List, Varchar, Varchar}}, listingParts((*matcher).betweenMatches)),
	}
}

// regexpFunction takes signatures without the options, each with its result first. Start returns an operation and the size of its strings.
func regexpFunction(entry Entry, signatures [][]Kind, start func(*matcher) (operation, func(*vector, []*vector) int)) function {
	entry.Meaning = Searches
	f := function{Entry: entry, nulls: AnyOperand}
	for _, kinds := range signatures {
		f.forms = append(f.forms, form{result: kinds[0], operands: kinds[1:]}, form{result: kinds[0], operands: append(kinds[1:len(kinds):len(kinds)], Varchar)})
	}
	prepare := func(e *Expr) (*matcher, error) { return newMatcher(e, len(signatures[0])-1) }
	f.bind = func(f *function, args []*Expr) (*Expr, error) {
		e, err := f.resolve(args)
		if e == nil {
			return nil, err
		}
		m, err := prepare(e)
		if err == nil && e.Type.Kind == List {
			e.Type, err = ListOf(Type{Kind: Varchar}), m.checkListable(e)
		}
		return e, err
	}
	f.lazy = func(c compiler, e *Expr) kernel {
		op, bytes := start(must(prepare(e)))
		return c.strictly(e, op, bytes)
	}
	f.fails = func(e *Expr) bool { return !e.Args[1].isConstant() || len(e.Args) > 2 && !e.Args[2].isConstant() }
	return f
}

// A matcher has what is constant in a call, and the patterns that it has compiled.
type matcher struct {
	group                   int
	flags                   string
	literal, global, entire bool

	last      *regexp.Regexp
	pattern   string // of last
	compiled  map[string]*regexp.Regexp
	automaton *automaton // of a pattern that is constant
}

// newMatcher takes a call whose first so many operands may differ from row to row. It compiles a pattern that does not.
func newMatcher(e *Expr, varying int) (*matcher, error) {
	m := &matcher{entire: e.Op == "regexp_full_match", compiled: map[string]*regexp.Regexp{}}
	for _, arg := range e.Args[varying:] {
		v, err := fold(arg)
		switch {
		case err != nil || v.isNull(0):
			return nil, fmt.Errorf("the group and the options of %s must be constants other than NULL", e.Op)
		case v.kind == Varchar:
			err = m.setOptions(v.text(0), e.Op == "regexp_replace")
		case v.ints[0] < 0 || v.ints[0] > 9:
			err = errors.New("the group must be from 0 to 9")
		default:
			m.group = int(v.ints[0])
		}
		if err != nil {
			return nil, err
		}
	}
	return m, try(func() {
		if pattern, ok := e.Args[1].constantText(); ok {
			re := m.regexp(pattern)
			if m.automaton = newAutomaton(re); varying > 2 {
				if replacement, ok := e.Args[2].constantText(); ok {
					checkReplacement(replacement, re)
				}
			}
		}
	})
}

func (m *matcher) setOptions(options string, replaces bool) error {
	for _, option := range options {
		switch {
		case option == 'i' || option == 's':
			m.flags += "(?" + string(option) + ")"
		case option == 'c':
			m.flags += "(?-i)"
		case strings.ContainsRune("mnp", option):
			m.flags += "(?-s)"
		case option == 'l':
			m.literal = true
		case option == 'g' && replaces:
			m.global = true
		case !strings.ContainsRune(" \t\n", option):
			return fmt.Errorf("the option %q is not supported; there are c, i, l, m, n, p and s, and g for regexp_replace", option)
		}
	}
	return nil
}

// regexp compiles a pattern once, unless a column has very many.
func (m *matcher) regexp(pattern string) *regexp.Regexp {
	const mostPatterns = 256
	if m.last != nil && pattern == m.pattern {
		return m.last
	}
	pattern = strings.Clone(pattern)
	re := m.compiled[pattern]
	if re == nil {
		text := pattern
		if m.literal {
			text = regexp.QuoteMeta(text)
		}
		var err error
		if re, err = regexp.Compile(m.flags + text); err == nil && m.entire { // Only now is it known that its parentheses are closed.
			re, err = regexp.Compile(`^(?:` + m.flags + text + `)$`)
		}
		if err != nil {
			fail("%.100q is no regular expression: %v", pattern, strings.TrimPrefix(err.Error(), "error parsing regexp: "))
		}
		if len(m.compiled) == mostPatterns {
			clear(m.compiled)
		}
		m.compiled[pattern] = re
	}
	m.last, m.pattern = re, pattern
	return re
}

func matchRegexps(m *matcher) (operation, func(*vector, []*vector) int) {
	return func(out *vector, args []*vector) {
		for i := range out.present {
			matches, known := false, false
			if m.automaton != nil {
				matches, known = m.automaton.matches(args[0].text(i))
			}
			out.ints[i] = int64(mem.Bit(matches || !known && m.regexp(args[1].text(i)).MatchString(args[0].text(i))))
		}
	}, nil
}

func extractMatches(m *matcher) (operation, func(*vector, []*vector) int) {
	return slicing(func(s string, args []*vector, i int) (from, to int) {
		if match := m.regexp(args[1].text(i)).FindStringSubmatchIndex(s); 2*m.group < len(match) && match[2*m.group] >= 0 {
			return match[2*m.group], match[2*m.group+1]
		}
		return 0, 0
	}), sharesBytes
}

// checkListable refuses the patterns for which DuckDB's lists follow from how it goes on after a match: those that can match nothing, or look at their context.
func (m *matcher) checkListable(e *Expr) error {
	if _, ok := e.Args[1].constantText(); !ok {
		return errors.New("the pattern must be a constant string")
	}
	tree := must(syntax.Parse(m.last.String(), syntax.Perl))
	looksAround := slices.ContainsFunc(must(syntax.Compile(tree.Simplify())).Inst, func(i syntax.Inst) bool { return i.Op == syntax.InstEmptyWidth })
	switch {
	case m.group > m.last.NumSubexp():
		return fmt.Errorf("the pattern has no group %d", m.group)
	case m.last.MatchString("") || looksAround && e.Op == "regexp_split_to_array":
		return fmt.Errorf(`%s is not supported for a pattern that can match an empty string, or for splitting at ^, $ or \b: write + for *`, e.Op)
	}
	return nil
}

// listingParts makes a list of the ranges of each text that find adds. One that begins at -1 is NULL.
func listingParts(find func(m *matcher, re *regexp.Regexp, s string, add func(from, to int))) func(*matcher) (operation, func(*vector, []*vector) int) {
	return func(m *matcher) (operation, func(*vector, []*vector) int) {
		return func(out *vector, args []*vector) {
			parts := out.children[0]
			parts.reset(Varchar, 0)
			for i, start := range args[0].starts {
				if out.starts[i] = parts.n; !out.isNull(i) {
					find(m, m.regexp(args[1].text(i)), args[0].text(i), func(from, to int) {
						parts.starts, parts.ends = append(parts.starts, start+max(from, 0)), append(parts.ends, start+max(to, 0))
						parts.extend(int128{}, byte(mem.Bit(from < 0)))
					})
				}
				out.ends[i] = parts.n
			}
			parts.data = args[0].data
		}, nil
	}
}

func (m *matcher) allMatches(re *regexp.Regexp, s string, add func(from, to int)) {
	for _, match := range re.FindAllStringSubmatchIndex(s, -1) {
		add(match[2*m.group], match[2*m.group+1])
	}
}

func (m *matcher) betweenMatches(re *regexp.Regexp, s string, add func(from, to int)) {
	done := 0
	for _, match := range re.FindAllStringIndex(s, -1) {
		add(done, match[0])
		done = match[1]
	}
	add(done, len(s))
}

func checkReplacement(text string, re *regexp.Regexp) {
	for _, rest, found := strings.Cut(text, `\`); found; _, rest, found = strings.Cut(rest[1:], `\`) {
		if rest == "" || rest[0] != '\\' && (!isDigit(rest[0]) || int(rest[0]-'0') > re.NumSubexp()) {
			fail(`in the replacement %.100q, each \ must be followed by another, or by the number of one of the pattern's %d groups`, text, re.NumSubexp())
		}
	}
}

// replace gives the pieces of the ith result to add.
func (m *matcher) replace(args []*vector, i int, add func(string)) {
	s, re, replacement, done := args[0].text(i), m.regexp(args[1].text(i)), args[2].text(i), 0
	checkReplacement(replacement, re)
	for _, match := range re.FindAllStringSubmatchIndex(s, 1-2*mem.Bit(m.global)) {
		add(s[done:match[0]])
		for rest, found := replacement, true; found; {
			var plain string
			plain, rest, found = strings.Cut(rest, `\`)
			if add(plain); !found {
				break
			}
			if group := 2 * int(rest[0]-'0'); rest[0] == '\\' {
				add(`\`)
			} else if match[group] >= 0 {
				add(s[match[group]:match[group+1]])
			}
			rest = rest[1:]
		}
		done = match[1]
	}
	add(s[done:])
}

func replaceMatches(m *matcher) (operation, func(*vector, []*vector) int) {
	return building(func(dst []byte, args []*vector, i int) []byte {
			m.replace(args, i, func(piece string) { dst = append(dst, piece...) })
			return dst
		}), bytesOfEach(func(args []*vector, i int) (bytes float64) {
			// A bound is enough for a short string. A long one is matched twice.
			if bound := (len(args[0].text(i)) + 1) * (len(args[2].text(i)) + 1); bound < chunkBytes/16 {
				return float64(bound)
			}
			m.replace(args, i, func(piece string) { bytes += float64(len(piece)) })
			return bytes
		})
}

func likeEscaped(out *vector, args []*vector) {
	for i := range out.present {
		pattern, escape := args[1].text(i), args[2].text(i)
		if len(escape) > 1 || escape != "" && escape[0] >= utf8.RuneSelf {
			fail("the escape of LIKE must be one character of ASCII, and not %.100q", escape)
		}
		if (len(pattern)-len(strings.TrimRight(pattern, escape)))%2 == 1 {
			fail("the pattern %.100q ends with its escape", pattern)
		}
		out.ints[i] = int64(mem.Bit(like(args[0].text(i), pattern, escape)))
	}
}

func liking(e *Expr) operation {
	if pattern, err := fold(e.Args[1]); err == nil && !strings.Contains(pattern.text(0), "_") {
		return matching(likePieces(strings.Split(pattern.text(0), "%")))
	}
	return matching(func(s, pattern string) bool { return like(s, pattern, "") })
}

// likePieces is like for one pattern that has no _, split at each %.
//
//go:noinline
func likePieces(pieces []string) func(s, pattern string) bool {
	if len(pieces) == 1 {
		return func(s, pattern string) bool { return s == pattern }
	}
	first, middle, last := pieces[0], pieces[1:len(pieces)-1], pieces[len(pieces)-1]
	return func(s, _ string) bool {
		s, ok := strings.CutPrefix(s, first)
		for i := 0; ok && i < len(middle); i++ {
			_, s, ok = strings.Cut(s, middle[i])
		}
		return ok && strings.HasSuffix(s, last)
	}
}

// like goes back only to the last %, so it never takes more steps than the product of the lengths.
// The escape is one byte or none, and the pattern does not end with it.
func like(s, pattern, escape string) bool {
	at, next := 0, 0            // in s and in pattern
	retryAt, retryNext := 0, -1 // just after the last %
	for at < len(s) {
		more := next < len(pattern)
		switch escaped := more && escape != "" && pattern[next] == escape[0]; {
		case escaped && pattern[next+1] == s[at]:
			at, next = at+1, next+2
		case more && !escaped && pattern[next] == '%':
			next++
			retryAt, retryNext = at, next
		case more && !escaped && pattern[next] == '_':
			at, next = at+skip(s[at:], 1), next+1
		case more && !escaped && pattern[next] == s[at]:
			at, next = at+1, next+1
		case retryNext < 0:
			return false
		default:
			retryAt += skip(s[retryAt:], 1)
			at, next = retryAt, retryNext
		}
	}
	return next == len(pattern) || escape != "%" && strings.TrimLeft(pattern[next:], "%") == ""
}
