package dirstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/text/unicode/norm"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// CheckPublishable implements store.CheckPublishable, which documents it.
func CheckPublishable(ctx context.Context, s contract.Store, uploads []contract.Staged, going []string) error {
	d, ok := s.(Directory)
	if !ok {
		return nil
	}
	return d.client.RetryFile(ctx, &d.client.Writes, func() error {
		goes, tried, spellings := map[string]bool{}, map[string]bool{".": true}, map[string]string{}
		for _, key := range going {
			watchdog.Feed(ctx)
			goes[d.removedAs(key)] = true
		}
		fold, err := d.folding()
		if err != nil {
			return err
		}
		for _, upload := range uploads {
			for dir := path.Dir(upload.Key); !tried[dir]; dir = path.Dir(dir) {
				watchdog.Feed(ctx)
				folded := fold(dir)
				if other := spellings[folded]; other != "" {
					return fmt.Errorf("%s and %s would be one folder, so its rows would be read with another value: "+
						"choose an output location whose file system tells upper case from lower, and one Unicode form from another", d.URL(dir), other)
				}
				tried[dir], spellings[folded] = true, dir
				if err := d.checkFolder(dir, goes); err != nil {
					return err
				}
			}
		}
		err = d.tryTaking(ctx, uploads)
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("a file in %s cannot be published: %w: make that folder and its files yours, "+
				"and run workers as the same user as the command", d.URL(backend.StagedDir), err)
		} else if err != nil {
			return err
		}
		return d.makeCopies(ctx, uploads)
	})
}

// tryTaking fails unless each upload's file can be linked, and then removed from its folder. It passes over one that is gone.
func (d Directory) tryTaking(ctx context.Context, uploads []contract.Staged) error {
	tried := map[string]bool{}
	for _, upload := range uploads {
		watchdog.Feed(ctx)
		key, temp := waitsAt(upload), d.URL(backend.TempPrefix+rand.Text())
		err := checkUnprotected(d.URL(key))
		for dir := path.Dir(key); err == nil && !tried[dir] && strings.HasPrefix(dir, backend.StagedDir); dir = path.Dir(dir) {
			tried[dir], err = true, d.tryMovingFrom(d.URL(dir))
		}
		if err == nil {
			err = os.Link(d.URL(key), temp)
		}
		if err == nil {
			err = os.Remove(temp)
		}
		if unlessMissing(err) != nil {
			return err
		}
	}
	return nil
}

// checkFolder fails if dir is there, stays, and can take no staged file.
func (d Directory) checkFolder(dir string, goes map[string]bool) error {
	switch link := d.linkAbove(dir + "/file"); {
	case goes[link]:
		return nil
	case link != "":
		return errThroughLink(d.URL(dir), d.URL(link))
	}
	if err := unlessMissing(d.tryMovingFrom(d.URL(dir))); err != nil {
		return fmt.Errorf("no file can be published in %s: %w", d.URL(dir), err)
	}
	return nil
}

// folding returns a function that gives one spelling to the names that the file system takes for one. It needs something to have been staged.
func (d Directory) folding() (func(string) string, error) {
	exists := func(key string) bool {
		_, err := os.Lstat(d.URL(key))
		return err == nil
	}
	accented := path.Dir(backend.StagedDir) + "/" + backend.TempPrefix + "\u00e9"
	probe := d.URL(accented + "/" + backend.TempPrefix + rand.Text())
	if err := createEmpty(probe); err != nil && !errors.Is(err, syscall.EILSEQ) && !errors.Is(err, syscall.EINVAL) {
		return nil, err
	}
	ignoresForm, ignoresCase := exists(norm.NFD.String(accented)), exists(strings.ToUpper(path.Dir(backend.StagedDir)))
	_, _ = os.Remove(probe), syscall.Rmdir(d.URL(accented)) // The folder stays while another coordinator is asking too.
	return func(name string) string {
		if ignoresForm {
			name = norm.NFD.String(name)
		}
		if ignoresCase {
			name = strings.ToLower(strings.ToUpper(name))
		}
		return name
	}, nil
}

// LinkedPartitions implements store.LinkedPartitions, which documents it.
func LinkedPartitions(ctx context.Context, s contract.Store) (links []string, err error) {
	d, ok := s.(Directory)
	if !ok {
		return nil, nil
	}
	err = d.client.RetryFile(ctx, &d.client.Lists, func() error {
		links = nil
		// The slash follows a root that is a link. An fs.FS would take only names in UTF-8.
		return filepath.WalkDir(d.root+"/", func(name string, entry fs.DirEntry, err error) error {
			key, _ := filepath.Rel(d.root, name)
			switch {
			case err != nil || key == ".":
				return unlessMissing(err)
			case entry.IsDir() && !isPartition(key):
				return fs.SkipDir
			case entry.Type()&fs.ModeSymlink != 0 && isPartition(key):
				links = append(links, key)
			}
			return nil
		})
	})
	return links, err
}
