package command

import (
	"os"
	"path/filepath"
	"testing"
)

// Python returns the Python with the tests' libraries, for a test that is one directory below the test module.
func Python(t testing.TB) string {
	t.Helper()
	python, _ := filepath.Abs("../../build/python/bin/python") // Stat says what is wrong.
	if _, err := os.Stat(python); err != nil && os.Getenv("CI") == "" {
		t.Skip("make install-python installs the Python that this needs")
	}
	return python
}
