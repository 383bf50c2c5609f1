# What a Go program printed without a newline swallowed the next event

**How it showed.** In an independent review's job, a `Plan` printed dots, and `--events` lacked the saved rounds.

**Cause.** Events shared the standard output with the program, and count only at the start of a line. A JSON logger's lines were also taken for events.

**Fix.** A worker or a coordinator keeps the standard output for events, and points `os.Stdout` at the standard error, as Python programs always had it. It begins with a newline, in case the program has printed already.

**Test.** `TestWhatAProgramPrintsIsNoPartOfTheEvents`.

**Cost.** A worker's or coordinator's own output begins with an empty line, which the lab and the command leave out.
