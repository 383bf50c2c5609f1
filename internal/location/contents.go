package location

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/internal/lazy"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// SuccessKey is the object whose presence says that the output is complete.
const SuccessKey = "_SUCCESS"

// manifest is the content of _SUCCESS. It depends on the log alone, so every
// coordinator of a job writes the same bytes.
type manifest struct {
	Job   wire.Job       `json:"job"`
	Rows  int64          `json:"rows"`
	Files []manifestFile `json:"files"`

	text     []byte // from which it was read
	heldBack bool   // the store has found the text damaged, and has not returned it
}

type manifestFile struct {
	Name  string `json:"name"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
	Hash  string `json:"hash"`
}

func manifestOf(log *joblog.History) manifest {
	m := manifest{Job: log.Job, Files: []manifestFile{}}
	if log.Committed() {
		for _, f := range log.Files() {
			m.Rows += f.Rows
			m.Files = append(m.Files, manifestFile{f.Key, f.Rows, f.Size, f.Hash})
		}
	}
	return m
}

// describes reports whether m is the output that log commits, and not one that it has withdrawn.
func (m manifest) describes(log *joblog.History) bool {
	return m.Job == log.Job && log.Committed() && slices.Equal(m.Files, manifestOf(log).Files)
}

// readManifest returns an empty manifest if _SUCCESS is not Lockstep's, and
// store.ErrNotFound as well if there is none.
func readManifest(ctx context.Context, s store.Store) (manifest, error) {
	return readManifestAt(ctx, s, SuccessKey)
}

func readManifestAt(ctx context.Context, s store.Store, key string) (m manifest, err error) {
	data, err := s.Get(ctx, key)
	if unlessHeldBack(err) != nil {
		return manifest{}, err
	}
	if err := json.Unmarshal(data, &m); err != nil {
		m = manifest{}
	}
	m.text, m.heldBack = data, err != nil
	return m, nil
}

// fileSet has the sizes of files, by name.
type fileSet map[string]int64

// add passes over a name that the manifest's job cannot have given to a file.
func (s fileSet) add(m manifest) {
	for _, f := range m.Files {
		if joblog.JobOf(f.Name) == m.Job && m.Job != 0 {
			s[f.Name] = f.Bytes
		}
	}
}

// anySize matches a file of any size. It is for withdrawn files, since damage may have changed theirs.
const anySize = -1

func withdrawnFiles(log *joblog.History) fileSet {
	s := fileSet{}
	for _, f := range log.Withdrawn {
		s[f.Key] = anySize
	}
	return s
}

// addLog adds the files that a job may have published.
func (s fileSet) addLog(log *joblog.History) {
	s.add(manifestOf(log))
	if len(log.Withdrawn) > 0 {
		// A rollback may have withdrawn a commit, under which the rounds that it kept were published.
		for _, f := range log.Files() {
			s[f.Key] = f.Size
		}
	}
	maps.Copy(s, withdrawnFiles(log))
}

func (s fileSet) names(key string) bool {
	_, named := s[key]
	return named
}

func (s fileSet) has(o store.Object) bool {
	return s.names(o.Key) && (s[o.Key] == o.Size || s[o.Key] == anySize)
}

// contents is what one listing found in a location.
type contents struct {
	store   store.Store
	objects []store.Object
	success manifest
}

func list(ctx context.Context, s store.Store) (*contents, error) {
	return listBy(ctx, s, func(ctx context.Context, s store.Store) ([]store.Object, error) { return s.List(ctx, "") })
}

// listOutput leaves out the working files, of which a large job has many more than it has files of output.
// It names their folder without the slash, since a store that is built on directories would walk through that to find its end.
func listOutput(ctx context.Context, s store.Store) ([]store.Object, error) {
	return store.ListExcept(ctx, s, strings.TrimSuffix(joblog.WorkPrefix, "/"))
}

func listBy(ctx context.Context, s store.Store, lister func(context.Context, store.Store) ([]store.Object, error)) (c *contents, err error) {
	c = &contents{store: s}
	c.objects, err = lister(ctx, s)
	if err != nil {
		return nil, err
	}
	c.objects = slices.DeleteFunc(c.objects, isMarker)
	if at := slices.IndexFunc(c.objects, isSuccess); at >= 0 {
		if c.success, err = readManifest(ctx, s); c.success.heldBack {
			c.success.text = make([]byte, c.objects[at].Size) // Only its size can tell whose it is.
		}
	}
	if errors.Is(err, store.ErrNotFound) { // it has been removed since
		c.objects, err = slices.DeleteFunc(c.objects, isSuccess), nil
	}
	return c, err
}

// listRecords is list, but finds only the claims and a job's log unless there is a _SUCCESS. The
// rest may be millions of exchanged objects, and the job's workers would not wait for that.
func listRecords(ctx context.Context, s store.Store, job wire.Job) (*contents, error) {
	c := &contents{store: s}
	for _, prefix := range []string{claimPrefix, joblog.EntriesPrefix(job), SuccessKey} {
		objects, err := s.List(ctx, prefix)
		if err != nil {
			return nil, err
		}
		c.objects = append(c.objects, objects...)
	}
	if slices.ContainsFunc(c.objects, isSuccess) {
		return list(ctx, s)
	}
	return c, nil
}

// isMarker reports whether o is what a scheduler or a file browser leaves in any directory, and no reader minds: a file or
// directory whose name begins with a dot, or an empty file whose name begins with an underscore. It is let be, as if it were not there.
func isMarker(o store.Object) bool {
	hidden := strings.Contains("/"+o.Key, "/.") || o.Size == 0 && strings.HasPrefix(path.Base(o.Key), "_")
	return hidden && !mattersToReaders(o.Key) && !isWorkingFile(o.Key)
}

// mattersToReaders matches hidden names that a glob for Parquet files finds, or that another writer commits its files by.
var mattersToReaders = lazy.Compile(`(?i:\.(parquet|parq|pq))$|(^|/)(\.hoodie/|_[^/=]*/|_SUCCESS$|_started_|_committed_)`).MatchString

func isSuccess(o store.Object) bool { return o.Key == SuccessKey }

func (c *contents) succeeded(job wire.Job) bool { return c.success.Job == job }

// whole reports whether every file that _SUCCESS lists is there.
func (c *contents) whole() bool { return len(c.missing()) == 0 }

// missing returns the files that _SUCCESS lists, and that are not there.
func (c *contents) missing() []string {
	missing := fileSet{}
	missing.add(c.success)
	for _, o := range c.objects {
		delete(missing, o.Key)
	}
	return slices.Sorted(maps.Keys(missing))
}

// resized returns the files that _SUCCESS lists, and that are there with another size.
func (c *contents) resized() (keys []string) {
	published := fileSet{}
	published.add(c.success)
	for _, o := range c.objects {
		if published.names(o.Key) && !published.has(o) {
			keys = append(keys, o.Key)
		}
	}
	return keys
}

// keepManifest copies _SUCCESS to where it stays until Tidy. It may be
// the only proof that the files are a job's, and is removed before them.
func (c *contents) keepManifest(ctx context.Context) error {
	if c.success.Job == 0 {
		return nil // It is damaged, and was known by its job's log.
	}
	data, err := json.Marshal(c.success)
	if err != nil {
		return err
	}
	return c.store.Put(ctx, joblog.ManifestKey(c.success.Job), data)
}

// isWorkingFile matches what jobs keep beside their output, the log of a job that checks it, and what doctor tries a store with.
var isWorkingFile = lazy.Compile(`^(?:` + joblog.WorkPrefix + `|_verify-[0-9a-f]{8}/|` + doctorsFiles + `)`).MatchString

const doctorsFiles = `_bench-collectives-[0-9a-f]{8}/|_parts-[A-Z2-7]{26}$`

// besides returns the objects that are neither working files nor the output of
// job, whose log is nil if it has none.
func (c *contents) besides(job wire.Job, log *joblog.History) []store.Object {
	own := fileSet{}
	if log != nil {
		own.addLog(log)
	}
	// Until _SUCCESS is there, a file of the wrong size is damaged like any other, and is made again.
	// And the log may lack a file of the job's, if it was restored while a coordinator was about to publish.
	endings := map[string]bool{}
	if log != nil && !c.published(log) {
		endings[".parquet"] = log.Leader != nil && !log.Committed() // Its commit shows all its endings.
		for _, f := range slices.Concat(log.Files(), log.Withdrawn) {
			endings[joblog.SuffixOf(f.Key)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(c.objects), func(o store.Object) bool {
		return isWorkingFile(o.Key) || own.has(o) || isSuccess(o) && c.succeeded(job) ||
			len(endings) > 0 && joblog.JobOf(o.Key) == job && endings[joblog.SuffixOf(o.Key)] // A user's copy has another.
	})
}

// admit refuses a claim if the location holds other objects, unless they are all
// the output of earlier jobs and the claim may overwrite that.
func (c *contents) admit(ctx context.Context, claim Claim, others []store.Object) error {
	others, err := withoutRefused(ctx, c.store, others)
	if err != nil {
		return err
	}
	foreign, err := c.foreign(ctx, others)
	switch {
	case err != nil:
		return err
	case len(foreign) > 0 && claim.Overwrite:
		return refusal("%s is in use: %s is not known to be a job's output, and "+replacesNothingElse+"; "+
			"remove it, or choose an empty output location", c.store.URL(""), c.store.URL(foreign[0].Key))
	case len(foreign) > 0:
		return refusal("%s is in use: %s is not of this job; choose an empty output location", c.store.URL(""), c.store.URL(foreign[0].Key))
	case len(others) > 0 && !claim.Overwrite:
		return refusal("%s holds another job's output, such as %s: choose an empty output location, or give --overwrite",
			c.store.URL(""), c.store.URL(others[0].Key))
	}
	return nil
}

// foreign returns those of objects that no job is known to have published here.
// A name is not proof enough: _SUCCESS or a log must list the file.
func (c *contents) foreign(ctx context.Context, objects []store.Object) ([]store.Object, error) {
	published, logRead := fileSet{}, map[wire.Job]bool{}
	published.add(c.success)
	for _, o := range objects {
		if job := joblog.JobOf(o.Key); job != 0 && !published.has(o) && !logRead[job] {
			if err := c.addPublished(ctx, published, &joblog.History{Job: job}); err != nil {
				return nil, err
			}
			logRead[job] = true
		}
	}
	foreign := slices.DeleteFunc(slices.Clone(objects), published.has)
	if slices.ContainsFunc(foreign, isSuccess) {
		if known, err := c.successIsAJobs(ctx); known || err != nil {
			return slices.DeleteFunc(foreign, isSuccess), err
		}
	}
	return foreign, nil
}

// successIsAJobs reports whether _SUCCESS names a job, or is that of a job whose log is here, and damaged.
func (c *contents) successIsAJobs(ctx context.Context) (bool, error) {
	if c.success.Job != 0 {
		return true, nil
	}
	for _, o := range c.objects {
		if job := joblog.JobOf(o.Key); joblog.BeginsLog(o.Key) {
			log := &joblog.History{Job: job}
			if err := log.CatchUp(ctx, c.store); err != nil && !isUnusable(err) {
				return false, err
			}
			if c.spoilt(log) {
				return true, nil
			}
		}
	}
	return false, nil
}

// addPublished adds what a job has published, by the copy of its _SUCCESS and by its log, which it reads.
func (c *contents) addPublished(ctx context.Context, published fileSet, log *joblog.History) error {
	m, err := c.readRecords(ctx, log)
	published.add(m)
	published.addLog(log)
	return err
}

// readRecords reads a job's log, and returns the copy of its _SUCCESS if there is one. With that, the log may be damaged.
func (c *contents) readRecords(ctx context.Context, log *joblog.History) (manifest, error) {
	m, err := readManifestAt(ctx, c.store, joblog.ManifestKey(log.Job))
	if unlessNotFound(err) != nil {
		return m, err
	}
	if err := log.CatchUp(ctx, c.store); err != nil && (m.Job == 0 || !isUnusable(err)) {
		return m, err
	}
	return m, nil
}

func isUnusable(err error) bool {
	_, unusable := errors.AsType[joblog.UnusableError](err)
	return unusable
}

func unusable(format string, args ...any) error {
	return joblog.UnusableError{Err: fmt.Errorf(format, args...)}
}

// outdated reports whether _SUCCESS is the job's, and lists a file that its log has withdrawn since.
func (c *contents) outdated(log *joblog.History) bool {
	withdrawn := withdrawnFiles(log)
	return c.succeeded(log.Job) && slices.ContainsFunc(c.success.Files, func(f manifestFile) bool { return withdrawn.names(f.Name) })
}

// spoilt reports whether _SUCCESS is the job's, and has been damaged. It may then name no job, so it is known by
// having the right size or being the beginning of the right text, and by standing over the job's files alone, of
// which some may be lost. Spark's is empty too, but Spark adds files of its own, or removes all that were there.
func (c *contents) spoilt(log *joblog.History) bool {
	if !log.Committed() || !slices.ContainsFunc(c.objects, isSuccess) {
		return false
	}
	var right bytes.Buffer
	if encode(&right, manifestOf(log)) != nil || bytes.Equal(right.Bytes(), c.success.text) {
		return false
	}
	if right.Len() != len(c.success.text) && !bytes.HasPrefix(right.Bytes(), c.success.text) {
		return false
	}
	committed, visible := fileSet{}, inView(c.objects)
	committed.add(manifestOf(log))
	isStray := func(o store.Object) bool { return !committed.has(o) }
	return !slices.ContainsFunc(visible, isStray) && (len(visible) > 0 || len(committed) == 0)
}

// checkLogAgrees fails if _SUCCESS is the job's, and the log does not account for it. The log has
// then lost its end, and going on from there would spoil an output that is complete.
func (c *contents) checkLogAgrees(log *joblog.History) error {
	if c.succeeded(log.Job) && !c.success.describes(log) && !c.outdated(log) && !c.spoilt(log) {
		return unusable("the job had finished, but the end of its log in %s is gone: its output has been left alone, and --overwrite runs it again",
			c.store.URL(joblog.LogPrefix(log.Job)))
	}
	return nil
}
