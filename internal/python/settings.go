package python

import (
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
	`PYTHON(PATH|HOME|USERBASE|UNBUFFERED|DONTWRITEBYTECODE)|CUDA_VISIBLE_DEVICES|(XDG|SSH|CONDA|AWS|LOCKSTEP|SLURMD?|PBS|LSB)_.*|` +
	`(HTTPS?|ALL|NO)_PROXY|SSL_CERT_(DIR|FILE)|KRB5CCNAME|NETRC|.*(_NUM_THREADS|_CA_BUNDLE|_CREDENTIALS|_TOKEN|PASSWORD|API_KEY))$`)

// arrayIndex matches what a scheduler tells each task of an array, which says what work to do.
var arrayIndex = regexp.MustCompile(`^(SLURM_ARRAY_TASK_.*|PBS_ARRAY_INDEX|PBS_ARRAYID|LSB_JOBINDEX)$`)

func isSetting(name string) bool {
	return !notSettings.MatchString(name) || arrayIndex.MatchString(name)
}

// settings are the variables of the submitter's environment that a program uses. Workers on lab hosts and functions do not get those.
type settings struct {
	Salt string
	// Digests is empty for one that is not set.
	Digests map[string][]byte
}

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
	if s.Salt == "" {
		s.Salt, read = rand.Text(), slices.Concat(read, args.namedVariables())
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
	names := slices.AppendSeq(args.namedVariables(), maps.Keys(s.Digests))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !slices.Equal(s.digest(name), s.Digests[name]) {
			return name
		}
	}
	return ""
}

// variableInText matches a name that is a whole string, or follows a shell's dollar sign.
var variableInText = regexp.MustCompile(`['"](\w+)['"]|\$\{?(\w+)`)

// namedVariables returns the settings whose names, or prefixes such as "APP_", are in the program's strings.
// Python sees no look-up in a copy of the environment, in C or in a tool that a step starts.
func (s Source) namedVariables() (names []string) {
	words := map[string]bool{}
	for _, m := range s.Modules {
		for _, match := range variableInText.FindAllSubmatch(m.Source, -1) {
			words[string(match[1])+string(match[2])] = true
		}
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		named := words[name]
		for i := 1; i < len(name); i++ {
			named = named || name[i] == '_' && words[name[:i+1]]
		}
		if named && isSetting(name) {
			names = append(names, name)
		}
	}
	return names
}
