package python

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/text"
	"lockstep/internal/exactjson"
	"lockstep/internal/python/library"
	"lockstep/internal/share"
	"lockstep/store"
)

// Args is a job of Program, as exactjson gives it.
type Args struct {
	// Text is r.args.
	Text string
	// Remote is set if the workers are on other machines.
	Remote *Remote `json:",omitempty"`
	// Source is one long member, which a refusal does not quote. That names the edited file instead.
	Source `json:"Source"`
}

// NewArgs returns the arguments of a job that runs the program in a file.
// remote is asked about the names that it may import, and returns nil if the workers are on this machine.
func NewArgs(file, text, out string, remote func(imports []string) (*Remote, error)) ([]byte, error) {
	source, err := readSource(file)
	if err != nil {
		return nil, err
	}
	args := Args{Text: text, Source: source}
	if args.Inputs, err = source.declarations(); err != nil {
		return nil, err
	}
	for i, url := range args.Inputs {
		if url = strings.ReplaceAll(url, "{args}", text); wouldHave(url, store.Absolute(out)+"/_lockstep") { // It would change in every round.
			return nil, fmt.Errorf("the output location %s is inside the input %s, and inputs are never written to", out, url)
		}
		args.Inputs[i] = url
	}
	if args.Remote, err = remote(source.Imports); err != nil {
		return nil, err
	}
	return exactjson.Marshal(args)
}

// Declares reports whether a file is among the inputs of a program with some --args, or would be if it were written.
func Declares(program, text, file string) bool {
	source, _ := readSource(program) // A program that cannot be read declares nothing, and will be refused.
	urls, _ := source.declarations()
	return slices.ContainsFunc(urls, func(url string) bool {
		listed, _, _ := withListed("", []string{strings.ReplaceAll(url, "{args}", text)})
		return slices.ContainsFunc(listed, func(input string) bool { return wouldHave(input, file) })
	})
}

// wouldHave reports whether an input has a file, if that exists.
func wouldHave(input, file string) bool {
	root, glob, isGlob := store.CutGlob(input)
	if !isGlob {
		root, glob = input, ""
	}
	below, inside := strings.CutPrefix(store.Canonical(file)+"/", store.Canonical(cmp.Or(root, "."))+"/")
	return input != "" && inside && store.MatchesGlob(glob, strings.TrimSuffix(below, "/"))
}

// inputs has the program's files, so that a refusal can name the one that was edited, its libraries, and what it reads.
func inputs(ctx context.Context, encoded []byte) (all []lockstep.Input, _ any, err error) {
	var args Args
	if err := exactjson.Unmarshal(encoded, &args); err != nil {
		return nil, nil, err
	}
	directory, err := directoryOf(args.Inputs)
	if err != nil {
		return nil, nil, err
	}
	found, err := listInputs(ctx, directory, args.Inputs)
	if err != nil {
		return nil, nil, err
	}
	tables, err := declaredInputs(args.Inputs, found.byInput)
	if err != nil {
		return nil, nil, err
	}
	var libraries library.Set
	if args.Remote == nil {
		if libraries, err = library.Find(ctx, args.localProgram()); err != nil {
			return nil, nil, err
		}
	}
	versions := map[string]string{"Python": libraries.Python}
	maps.Copy(versions, args.Pinned)
	for _, m := range args.Modules {
		versions[m.Path] = store.Hash(m.Source)
	}
	for place, version := range libraries.Versions {
		versions["the library "+place] = fmt.Sprintf("%x", version)
	}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		all = append(all, lockstep.Input{Name: name, Version: versions[name]})
	}
	first := watch{Directory: directory, Local: found.localInputs(), Listed: store.Hash(lockstep.Encode(found.files)), Marks: found.marks, Code: watchLibraries(libraries)}
	return append(all, found.files...), share.Listing{Own: first, Inputs: tables}, nil
}

// directoryOf returns this process's working directory, if an input is relative to it.
func directoryOf(declared []string) (string, error) {
	urls, _, err := withListed("", declared)
	if !slices.ContainsFunc(urls, func(url string) bool { return store.From("/", url) != url }) {
		return "", err
	}
	directory, err := os.Getwd()
	return store.Canonical(directory), err
}

// A watch is what a plan knows of the files that steps open by themselves. Nothing
// pins those, so the next plan looks again, and does not save a round that may have read others.
type watch struct {
	// Directory is the submitter's, if an input is relative to it. A standby or a worker may have been started in another.
	Directory string
	// Local are the inputs that each worker must have, and Copies what is known to be as good.
	Local  []localInput
	Copies []inputCopy
	// Busy has the inputs' directories, by inode, that have been modified before every look since a round was last begun again.
	Busy map[string]bool
	// Listed is a hash of the inputs' names and versions when the job began. Marks are from before the round.
	Listed string
	Marks  store.Marks
	Code   libraryWatch
	// Packages are those of the function that has run the rounds so far.
	Packages string
}

// look brings w up to date, and fails unless all is as when the job began. touched says that
// something may have been otherwise for a while. Unless it is thorough, it may put off a part.
func (w *watch) look(ctx context.Context, job string, args Args, thorough bool) (touched bool, _ error) {
	found, err := listInputs(ctx, w.Directory, args.Inputs)
	if err != nil {
		return false, lockstep.Fatal(err)
	}
	if store.Hash(lockstep.Encode(found.files)) != w.Listed {
		return false, changed("the files of " + strings.Join(args.Inputs, " or "))
	}
	// What comes and goes time after time is taken for a temporary file. Or no round would ever be saved beside one.
	touched = found.marks.TouchedSince(w.Marks)
	busy := map[string]bool{}
	for directory, unexplained := range found.marks.StirredSince(w.Marks) {
		touched = touched || unexplained && !w.Busy[directory]
		if w.Busy[directory] || thorough { // Only a round that begins again follows a thorough look.
			busy[directory] = true
		}
	}
	declared := declaredFiles{files: found.files}
	for _, urls := range found.localURLs {
		for _, url := range urls {
			declared.urls = append(declared.urls, store.From(w.Directory, url))
		}
	}
	if len(w.Busy) > 0 && len(busy) > 0 && sawStray(job, declared) {
		touched = true
	}
	if w.Marks, w.Busy = found.marks, busy; len(busy) == 0 {
		stopWatchingForStrays(job)
	} else if err := watchForStrays(job, declared); err != nil {
		return false, lockstep.Fatal(err)
	}
	rewritten, err := w.Code.look(ctx, args.localProgram(), thorough)
	return touched || rewritten, err
}

func changed(what string) error {
	return fmt.Errorf("%s changed while the job ran: to begin again on the new ones, give --overwrite and a new --run-id", what)
}

// listedAtOnce is how many URLs are listed together.
const listedAtOnce = 64

// inputFiles are the files that the declared URLs name. Unlike a table's, they may be of any kind, and hidden ones count.
type inputFiles struct {
	files []lockstep.Input
	marks store.Marks
	// byInput has the files of each declaration. Those of an @FILE are the ones that it lists, and lists has the file itself.
	byInput, lists [][]store.Object
	// localURLs has those that are not in a bucket, by the inputOf of withListed.
	localURLs map[int][]string
}

func listInputs(ctx context.Context, directory string, declared []string) (l inputFiles, _ error) {
	urls, inputOf, err := withListed(directory, declared)
	if err != nil {
		return l, err
	}
	found, marked := make([][]store.Object, len(urls)), make([]store.Marks, len(urls))
	listings, listingCtx := errgroup.WithContext(ctx)
	listings.SetLimit(listedAtOnce)
	for i, url := range urls {
		listings.Go(func() (err error) {
			if found[i], marked[i], err = listDeclared(listingCtx, directory, url); err == nil && len(found[i]) == 0 {
				err = lockstep.Refuse(fmt.Errorf("the program names %q as an input, which has no files", url))
			}
			return err
		})
	}
	if err := listings.Wait(); err != nil {
		return l, err
	}
	all, err := listing.WithEnds(ctx, slices.Concat(found...))
	if err != nil {
		return l, err
	}
	for _, o := range all {
		l.files = append(l.files, lockstep.Input{Name: o.Key, Version: fmt.Sprint(o.Size, " ", o.Version)})
	}
	l.byInput, l.lists = make([][]store.Object, len(declared)), make([][]store.Object, len(declared))
	l.localURLs = map[int][]string{}
	for i, objects := range found {
		if path.IsAbs(objects[0].Key) {
			l.localURLs[inputOf[i]] = append(l.localURLs[inputOf[i]], urls[i])
		}
		l.marks.Add(marked[i])
		if input := inputOf[i]; input >= 0 {
			l.byInput[input] = append(l.byInput[input], objects...)
		} else {
			l.lists[^input] = objects
		}
	}
	return l, nil
}

// listDeclared lists one URL. It leaves out the files that SQLite leaves beside a database which it has only read: they hold no data.
func listDeclared(ctx context.Context, directory, url string) ([]store.Object, store.Marks, error) {
	url, _ = text.CutOptions(url)
	files, marks, err := store.ListMarkedFrom(ctx, directory, url)
	names := map[string]bool{}
	for _, f := range files {
		names[f.Key] = true
	}
	return slices.DeleteFunc(files, func(f store.Object) bool {
		index, isIndex := strings.CutSuffix(f.Key, "-shm")
		log, isLog := strings.CutSuffix(f.Key, "-wal")
		return isIndex && names[index] && names[index+"-wal"] || isLog && names[log] && f.Size == 0
	}), marks, err
}

// withListed replaces each @FILE by that file and the URLs in it. inputOf has each URL's place in declared, with its bits inverted for such a file.
func withListed(directory string, declared []string) (urls []string, inputOf []int, _ error) {
	for i, name := range declared {
		file, isList := strings.CutPrefix(name, "@")
		if urls = append(urls, file); !isList {
			inputOf = append(inputOf, i)
			continue
		}
		lines, err := listing.ListedIn(store.From(directory, file))
		if err != nil {
			return nil, nil, lockstep.Refuse(fmt.Errorf("the program names %s as an input: %w", name, err))
		}
		urls, inputOf = append(urls, lines...), append(append(inputOf, ^i), slices.Repeat([]int{i}, len(lines))...)
	}
	return urls, inputOf, nil
}
