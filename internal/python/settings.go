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

// notSettings matches the variables that describe a machine or a session. A job can be resumed with others.
var notSettings = regexp.MustCompile(`^(_|PATH|HOME|(OLD)?PWD|USER(NAME)?|L(OG)?NAME|SHELL|SHLVL|HOST(NAME)?|DISPLAY|TMUX|` +
	`(COLOR)?TERM|(NO|FORCE)_COLOR|COLUMNS|LINES|LANG(UAGE)?|TE?MP(DIR)?|LD_LIBRARY_PATH|VIRTUAL_ENV|GOMAXPROCS|` +
	`PYTHON(PATH|HOME|USERBASE|UNBUFFERED|DONTWRITEBYTECODE)|CUDA_VISIBLE_DEVICES|(XDG|SSH|CONDA|AWS|LOCKSTEP|SLURMD?|PBS|LSB|SGE)_.*|` +
	`LC_(ALL|ADDRESS|COLLATE|CTYPE|IDENTIFICATION|MEASUREMENT|MESSAGES|MONETARY|NAME|NUMERIC|PAPER|TELEPHONE|TERMINAL|TIME)|` +
	`(_CONDOR|_condor|KUBERNETES)_.*|((LOCAL|NODE|JOB|TMP|MY|K8S|KUBE)_)?(SCRATCH|NODE_?NAME)|(.*_)?(SCRATCH_?DIR|POD_?NAME|(NODE|POD)_?IP)|` +
	`(?i:(HTTPS?|ALL|NO)_PROXY)|SSL_CERT_(DIR|FILE)|KRB5CCNAME|NETRC|.*(_NUM_THREADS|_CA_BUNDLE))$`)

// credentials matches those that give a right of access, which may be renewed.
var credentials = regexp.MustCompile(`^TOKEN$|(?i)(^AZURE_.*_KEY|_CREDENTIALS|_TOKEN(_FILE)?|` +
	`PASS(WORD|WD|PHRASE)|API_?KEY|(CLIENT|API)_SECRET|_SECRET_KEY|ACCESS_KEY(_ID|_SECRET)?)$`)

// notCredentials matches those that only end like one: a token in a text, or a switch.
var notCredentials = regexp.MustCompile(`(?i)(^|_)(MISSING|NULL|NONE|NAN?|EMPTY|BLANK|GAP|UNK(NOWN)?|OOV|PAD(DING)?|MASK|[BE]OS|EO[FLT]|CLS|SEP(ARATOR)?|` +
	`DELIM(ITER)?|SPLIT|COMMENT|START|STOP|END|VALUE)_TOKEN$|^(USE|NO|SKIP|WITH|HAS|KEEP|DROP|HASH|MASK|REDACT|INCLUDE|EXCLUDE)_`)

// gridEngine matches what that scheduler tells a job of its session. Elsewhere these names may be a user's own.
var gridEngine = regexp.MustCompile(`^(JOB_(ID|NAME|SCRIPT)|QUEUE|REQ(UEST|NAME)|RESTARTED|N(SLOTS|HOSTS|QUEUES)|PE(_HOSTFILE)?)$`)

// arrayIndex matches what a scheduler tells each task of an array, which says what work to do.
var arrayIndex = regexp.MustCompile(`^(SLURM_ARRAY_TASK_.*|PBS_ARRAY_INDEX|PBS_ARRAYID|LSB_JOBINDEX|SGE_TASK_.*)$`)

func isSetting(name string) bool {
	if os.Getenv("SGE_JOB_SPOOL_DIR") != "" && gridEngine.MatchString(name) {
		return false
	}
	if credentials.MatchString(name) {
		return notCredentials.MatchString(name)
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
	own := library.OwnEnviron()
	if unseen := slices.Contains(read, anyVariable); s.Salt == "" || unseen != s.Unseen {
		s.Salt, s.Unseen, read = cmp.Or(s.Salt, rand.Text()), unseen, slices.Concat(read, args.namedVariables(own, unseen))
	}
	if s.Digests == nil {
		s.Digests = map[string][]byte{}
	}
	for _, name := range read {
		if _, known := s.Digests[name]; !known {
			s.Digests[name] = own.Digest(s.Salt, name)
		}
	}
}

// changed returns a variable that has another value now, or "".
func (s settings) changed(args Args) string {
	if s.Salt == "" { // No round has been saved.
		return ""
	}
	own := library.OwnEnviron()
	names := slices.AppendSeq(args.namedVariables(own, s.Unseen), maps.Keys(s.Digests))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !slices.Equal(own.Digest(s.Salt, name), s.Digests[name]) {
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
		`formatTime|\b(zipfile|zipapp|tarfile|make_archive|email\.utils|from email|imaplib|mailbox|xmlrpc|plistlib|sqlite3|` +
		`getattr|attrgetter|methodcaller|eval|exec)\b|` + presentTime.String())
	// presentTime matches the strings that NumPy and pandas take for a local time.
	presentTime = regexp.MustCompile(`(?i)\b(now|today)\b`)
)

// shortestPrefix keeps a string such as "A" from naming many variables. A prefix that ends in "_" may be shorter.
const shortestPrefix = 3

// namedVariables returns the settings that count without a look-up. C reads TZ for every local time, so that counts if the program may ask for one.
// If steps may have read others unseen, those count whose names, or prefixes such as "APP_", are in the program's text.
func (a Args) namedVariables(environ library.Environ, unseen bool) []string {
	text := a.ownText()
	var names []string
	if unseen || localTime.Match(text) || presentTime.MatchString(a.Text) {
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
	for _, word := range wordsIn(text) {
		words[spell(word)], prefixes[word] = true, len(word) >= shortestPrefix
	}
	for name := range environ {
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

// ownText returns the source of the program's own modules.
func (a Args) ownText() (text []byte) {
	for _, m := range a.Modules {
		if !strings.HasPrefix(m.Path, "/carried/") {
			text = append(append(text, m.Source...), '\n')
		}
	}
	return text
}

// wordsIn returns what may be the name of a variable in a program's text.
func wordsIn(text []byte) (words []string) {
	for _, match := range variableInText.FindAllSubmatch(text, -1) {
		words = append(words, string(slices.Concat(match[1:]...)))
	}
	return words
}
