// Package deploy packs a program as the code of a Lambda function, and puts it there.
package deploy

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io/fs"
	"os"

	"github.com/klauspost/compress/zip"
)

// Arch is a function's processor, by Go's name for it.
type Arch string

// The processors that Lambda has.
const (
	AMD64 Arch = "amd64"
	ARM64 Arch = "arm64"
)

var machines = map[Arch]elf.Machine{AMD64: elf.EM_X86_64, ARM64: elf.EM_AARCH64}

// Code is a function's files. The zero value has none.
type Code struct {
	files []file
	// python is the version of Python that they need, if any.
	python string
}

type file struct {
	name    string
	mode    fs.FileMode
	content []byte
}

// Add adds a file, whose name is a path below the function's directory.
func (c *Code) Add(name string, mode fs.FileMode, content []byte) {
	c.files = append(c.files, file{name, mode, content})
}

// AddBootstrap adds the executable that Lambda starts.
func (c *Code) AddBootstrap(executable string, arch Arch) error {
	content, err := os.ReadFile(executable)
	if err != nil {
		return err
	}
	if header, err := elf.NewFile(bytes.NewReader(content)); err != nil || header.Machine != machines[arch] {
		return fmt.Errorf("%s is not for Linux on %s: give another --arch, or the directory of its source", executable, arch)
	}
	c.Add("bootstrap", 0o755, content)
	return nil
}

// zip returns the same bytes for the same files.
func (c *Code) zip() ([]byte, error) {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, f := range c.files {
		header := &zip.FileHeader{Name: f.name, Method: zip.Deflate}
		header.SetMode(f.mode)
		entry, err := archive.CreateHeader(header)
		if err != nil {
			return nil, err
		}
		if _, err := entry.Write(f.content); err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return packed.Bytes(), err
}
