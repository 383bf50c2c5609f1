package deploy

import (
	"context"
	_ "embed"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"lockstep/internal/build"
	"lockstep/internal/lazy"
	"lockstep/internal/python/library"
)

// handler is a function's handler. Only a Python runtime looks at it.
const handler = "lockstep_start.handler"

//go:embed lockstep_start.py
var start []byte

const (
	// Lambda's runtimes from Python 3.12 have glibc 2.34, and pip wants every version named that will do.
	oldestGlibc, lambdaGlibc = 17, 34
	// mostPackages leaves some of a function's 512 MB of /tmp for compiled modules.
	mostPackages = 480e6
)

// usableVersion is from 3.12. The runtime of 3.11 has glibc 2.26, which cannot load pyarrow's wheels.
// pip takes other forms too, such as 313 and 3.13.1, which Lambda refuses only after the function's code has been replaced.
var usableVersion = lazy.Compile(`^3\.(1[2-9]|[2-9][0-9])$`)

var wheelMachines = map[Arch]string{AMD64: "x86_64", ARM64: "aarch64"}

// Python says what a function needs to run programs in Python.
type Python struct {
	// Version is that of Lambda's runtime, such as 3.13.
	Version string
	// Requirements is a file for pip, or empty. pyarrow is installed in any case.
	Requirements string
	// Local is a Python on this machine that has pip.
	Local string
}

// AddPython makes the code that of a Python runtime, with packages for Linux on arch.
func (c *Code) AddPython(ctx context.Context, p Python, arch Arch) error {
	if !usableVersion.MatchString(p.Version) {
		return fmt.Errorf("--python-version %q names no runtime that can run a program: give one from 3.12, in the form 3.13", p.Version)
	}
	scratch, err := os.MkdirTemp("", "lockstep-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := p.install(ctx, scratch, arch); err != nil {
		return err
	}
	var packages Code
	if err := packages.addDirectory(scratch); err != nil {
		return err
	}
	packed, err := packages.zip()
	c.Add("packages.zip", 0o644, packed)
	c.Add("lockstep_start.py", 0o644, start)
	c.python = p.Version
	return err
}

func (p Python) install(ctx context.Context, directory string, arch Arch) error {
	args := []string{
		"-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--no-warn-conflicts", "--no-compile", "--only-binary", ":all:",
		"--target", directory, "--python-version", p.Version, "--implementation", "cp", "pyarrow>=22",
	}
	for glibc := lambdaGlibc; glibc >= oldestGlibc; glibc-- {
		args = append(args, "--platform", fmt.Sprintf("manylinux_2_%d_%s", glibc, wheelMachines[arch]))
	}
	args = append(args, "--platform", "manylinux2014_"+wheelMachines[arch])
	if p.Requirements != "" {
		args = append(args, "--requirement", p.Requirements)
	}
	log := filepath.Join(directory, "pip.log") // Only that tells an index that fails from one that lacks a package.
	defer os.Remove(log)
	if output, err := exec.CommandContext(ctx, p.Local, append(args, "--log", log)...).CombinedOutput(); err != nil {
		logged, _ := os.ReadFile(log) // There is none without pip.
		return build.MarkOutage(fmt.Errorf("installing wheels for Python %s with %s -m pip: %w\n%s", p.Version, p.Local, err, output), append(logged, output...))
	}
	return nil
}

func (c *Code) addDirectory(directory string) error {
	size := 0
	return fs.WalkDir(library.Dir(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		c.Add(name, info.Mode(), content)
		if size += len(content); size > mostPackages {
			return fmt.Errorf("the packages are over %d MB, which a function has no room for: require fewer", int(mostPackages/1e6))
		}
		return err
	})
}
