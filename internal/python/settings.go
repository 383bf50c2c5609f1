package python

import (
	"cmp"
	"crypto/rand"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"lockstep/internal/python/library"
)

// notSettings matches the variables that describe a machine, a session or its right of access. A job can be resumed with others.
var notSettings = regexp.MustCompile(`(?i)^(_|PATH|HOME|(OLD)?PWD|USER(NAME)?|L(OG)?NAME|SHELL|SHLVL|HOST(NAME)?|DISPLAY|TMUX|` +
	`(COLOR)?TERM|(NO|FORCE)_COLOR|COLUMNS|LINES|LANG(UAGE)?|LC_[A-Z]+|TE?MP(DIR)?|LD_LIBRARY_PATH|VIRTUAL_ENV|GOMAXPROCS|` +
	`PYTHON(PATH|HOME|USERBASE|UNBUFFERED|DONTWRITEBYTECODE)|CUDA_VISIBLE_DEVICES|(XDG|SSH|CONDA|AWS|LOCKSTEP|SLURMD?|PBS|LSB|SGE)_.*|` +
	`(_CONDOR|KUBERNETES)_.*|(.*_)?(SCRATCH(_?DIR)?|(NODE|POD)_?(NAME|IP))|` +
	`(HTTPS?|ALL|NO)_PROXY|SSL_CERT_(DIR|FILE)|KRB5CCNAME|NETRC|TOKEN|AZURE_.*_KEY|.*(_NUM_THREADS|_CA_BUNDLE|_CREDENTIALS|_TOKEN(_FILE)?|` +
	`PASS(WORD|WD|PHRASE)|API_?KEY|(CLIENT|API)_SECRET|_SECRET_KEY|ACCESS_KEY(_ID|_SECRET)?))$`)

// gridEngine matches what that scheduler tells a job of its session. Elsewhere these names may be a user's own.
var gridEngine = regexp.MustCompile(`^(JOB_(ID|NAME|SCRIPT)|QUEUE|REQ(UEST|NAME)|RESTARTED|N(SLOTS|HOSTS|QUEUES)|PE(_HOSTFILE)?)$`)

// arrayIndex matches what a scheduler tells each task of an array, which says what work to do.
var arrayIndex = regexp.MustCompile(`^(SLURM_ARRAY_TASK_.*|PBS_ARRAY_INDEX|PBS_ARRAYID|LSB_JOBINDEX|SGE_TASK_.*)$`)

func isSetting(name string) bool {
	if os.Getenv("SGE_JOB_SPOOL_DIR") != "" && gridEngine.MatchString(name) {
		return false
	}
	return !notSettings.MatchString(name) || arrayIndex.MatchString(name)
}

// settings are the variables of the submitter's environment that a program uses. Workers on lab hosts and functions do not get those.
type settings struct {
	Salt string
	// Digests is empty for one that is not set.
	Digests map[string][]byte
	// Unseen says that steps have reported anyVariable.
	Unseen bool
}

// anyVariable is among the names that steps have looked up if they may have read others unseen: in a copy of the environment, a command or ctypes.
const anyVariable = "="

// add takes in the variables that steps have looked up, and those that the program names.
func (s *settings) add(args Args, read []string) {
	if args.Remote != nil {
		return
	}
	if unseen := slices.Contains(read, anyVariable); s.Salt == "" || unseen != s.Unseen {
		s.Salt, s.Unseen, read = cmp.Or(s.Salt, rand.Text()), unseen, slices.Concat(read, args.namedVariables(unseen))
	}
	if s.Digests == nil {
		s.Digests = map[string][]byte{}
	}
	for _, name := range read {
		if _, known := s.Digests[name]; !known {
			s.Digests[name] = library.Digest(s.Salt, name)
		}
	}
}

// changed returns a variable that has another value now, or "".
func (s settings) changed(args Args) string {
	if s.Salt == "" { // No round has been saved.
		return ""
	}
	names := slices.AppendSeq(args.namedVariables(s.Unseen), maps.Keys(s.Digests))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !slices.Equal(library.Digest(s.Salt, name), s.Digests[name]) {
			return name
		}
	}
	return ""
}

var (
	// variableInText matches a name that is a whole string, follows a shell's dollar sign, or is a field of a class.
	variableInText = regexp.MustCompile(`(?m)['"](\w+)['"]|\$\{?(\w+)|^[ \t]+(\w+): *\w`)
	ignoresCase    = regexp.MustCompile(`\.(lower|upper|casefold)\b|BaseSettings`)
	// localTime matches the ways to it in the standard library and in those of tables, and the ways to compute a name.
	localTime = regexp.MustCompile(`(?i)local.?time|mktime|str[fp]time|ctime|timestamp|time.?zone|altzone|daylight|tz|FromTicks|dateutil|datetime|_dates|date_range|` +
		`\b(now|today|zipfile|make_archive|getattr|attrgetter|methodcaller|eval|exec)\b`)
)

// shortestPrefix keeps a string such as "A" from naming many variables. A prefix that ends in "_" may be shorter.
const shortestPrefix = 3

// namedVariables returns the settings that count without a look-up. C reads TZ for every local time, so that counts if the program may ask for one.
// If steps may have read others unseen, those count whose names, or prefixes such as "APP_", are in the program's text.
func (s Source) namedVariables(unseen bool) []string {
	var text []byte
	for _, m := range s.Modules {
		if !strings.HasPrefix(m.Path, "/carried/") {
			text = append(append(text, m.Source...), '\n')
		}
	}
	var names []string
	if unseen || localTime.Match(text) {
		names = []string{"TZ"}
	}
	if !unseen {
		return names
	}
	spell := strings.Clone
	if ignoresCase.Match(text) {
		spell = strings.ToUpper
	}
	words, prefixes := map[string]bool{}, map[string]bool{}
	for _, match := range variableInText.FindAllSubmatch(text, -1) {
		word := string(slices.Concat(match[1:]...))
		words[spell(word)], prefixes[word] = true, len(word) >= shortestPrefix
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		named := words[spell(name)]
		for i := 1; i < len(name); i++ {
			named = named || prefixes[name[:i]] || name[i] == '_' && words[spell(name[:i+1])]
		}
		if named && isSetting(name) {
			names = append(names, name)
		}
	}
	return names
}
