package dirstore

import (
	"errors"
	"os"
	"slices"
	"testing"
)

func TestLinkedPartitionsAreFoundBelowANameThatIsNotUTF8(t *testing.T) {
	const latin1 = "p=caf\xe9"
	dir := t.TempDir()
	err := errors.Join(os.MkdirAll(dir+"/real/"+latin1, 0o777), os.Symlink(t.TempDir(), dir+"/real/"+latin1+"/q=1"), os.Symlink("real", dir+"/out"))
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(t.Context(), dir+"/out")
	if err != nil {
		t.Fatal(err)
	}
	if links, err := LinkedPartitions(t.Context(), s); err != nil || !slices.Equal(links, []string{latin1 + "/q=1"}) {
		t.Errorf("it finds %q: %v", links, err)
	}
}
