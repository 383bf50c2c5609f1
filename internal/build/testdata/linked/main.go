// Linked needs a shared library, and says which build it is.
package main

// #cgo LDFLAGS: -lscore
// int score(void);
import "C"

import (
	"os"

	"lockstep/internal/build"
)

func main() {
	C.score()
	build.Answer(os.Stdout)
}
