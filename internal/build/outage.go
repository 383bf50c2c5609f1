package build

import (
	"errors"
	"fmt"

	"lockstep/internal/lazy"
)

// ErrOutage marks the failure of a tool that may work later.
var ErrOutage = errors.New("this looks like an outage, so try again")

// outage matches what go and pip say of a server, a network or a disk that fails. Their exit status is that of any other error.
var outage = lazy.Compile(`https?://\S+: (429|5\d\d) |too many (429|5\d\d) error responses|(429 Client|5\d\d Server) Error|` +
	`(dial|read) tcp |TLS handshake timeout|NewConnectionError|NameResolutionError|(Read|Connect)TimeoutError|Connection reset by peer|[Nn]o space left on device`)

// MarkOutage adds ErrOutage to a tool's error if its output tells of one.
func MarkOutage(err error, output []byte) error {
	if outage().Match(output) {
		return fmt.Errorf("%w\n%w", err, ErrOutage)
	}
	return err
}
