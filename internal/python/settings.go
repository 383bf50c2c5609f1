package python

import (
	"cmp"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// notSettings matches the variables that describe a machine, a session or its right of access. A job can be resumed with others.
var notSettings = regexp.MustCompile(`(?i)^(_|PATH|HOME|(OLD)?PWD|USER(NAME)?|L(OG)?NAME|SHELL|SHLVL|HOST(NAME)?|DISPLAY|TMUX|` +
	`(COLOR)?TERM|(NO|FORCE)_COLOR|COLUMNS|LINES|LANG(UAGE)?|LC_[A-Z]+|TE?MP(DIR)?|LD_LIBRARY_PATH|VIRTUAL_ENV|` +
	`PYTHON(PATH|HOME|USERBASE|UNBUFFERED|DONTWRITEBYTECODE)|CUDA_VISIBLE_DEVICES|(XDG|SSH|CONDA|AWS|LOCKSTEP|SLURMD?|PBS|LSB|SGE)_.*|` +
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

// stretching makes each guess at a value cost what one at a well-kept password does, since the log may have more readers than the environment.
const stretching = 600_000

func (s settings) digest(name string) []byte {
	value, isSet := os.LookupEnv(name)
	if !isSet {
		return nil
	}
	digest, _ := pbkdf2.Key(sha256.New, value, []byte(s.Salt+name), stretching, 16) // It fails only for bad lengths.
	return digest
}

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
			s.Digests[name] = s.digest(name)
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
		if !slices.Equal(s.digest(name), s.Digests[name]) {
			return name
		}
	}
	return ""
}

var (
	// variableInText matches a name that is a whole string, follows a shell's dollar sign, or is a field of a class.
	variableInText = regexp.MustCompile(`(?m)['"](\w+)['"]|\$\{?(\w+)|^[ \t]+(\w+): *\w`)
	ignoresCase    = regexp.MustCompile(`\.(lower|upper|casefold)\b|BaseSettings`)
)

// shortestPrefix keeps a string such as "A" from naming many variables. A prefix that ends in "_" may be shorter.
const shortestPrefix = 3

// namedVariables returns the settings that count without a look-up. C reads TZ for every local time.
// If steps may have read others unseen, those count whose names, or prefixes such as "APP_", are in the program's text.
func (s Source) namedVariables(unseen bool) []string {
	names := []string{"TZ"}
	if !unseen {
		return names
	}
	var text []byte
	for _, m := range s.Modules {
		if !strings.HasPrefix(m.Path, "/carried/") {
			text = append(append(text, m.Source...), '\n')
		}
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
