package deploy

import (
	"errors"
	"os"
	"testing"
)

func TestAPackageMayHaveAFolderWhoseNameIsNotUTF8(t *testing.T) {
	var c Code
	root := t.TempDir()
	err := errors.Join(os.Mkdir(root+"/caf\xe9", 0o777), os.WriteFile(root+"/caf\xe9/a", nil, 0o666), c.addDirectory(root))
	if err != nil || len(c.files) != 1 || c.files[0].name != "caf\xe9/a" {
		t.Errorf("it has %v: %v", c.files, err)
	}
}
