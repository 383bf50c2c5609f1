"""Runs the executable, shows its progress, and passes Ctrl-C on to it."""

import fcntl
import os
import pty
import signal
import subprocess
import sys
import tempfile
import termios
import time
import tty
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn, TextIO

EXECUTABLE = Path(__file__).parent / "bin" / "lockstep"
# The command writes this before it draws its bar again, or prints a line in its place.
CLEAR_LINE = b"\r\x1b[K"
NOTEBOOK_COLUMNS = 110
# A command with standbys ignores a second signal for 13 s.
STOP_SECONDS = 15


def main() -> NoReturn:
    """Is the `lockstep` on the PATH."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and exec would keep that
    os.execve(EXECUTABLE, ["lockstep", *sys.argv[1:]], _environment())


def _environment() -> dict[str, str]:
    """Programs run under this Python, unless the user names another."""
    return {"LOCKSTEP_PYTHON": sys.executable, **os.environ}


@dataclass(frozen=True)
class Outcome:
    status: int
    stdout: str
    stderr: str

    @property
    def reason(self) -> str | None:
        """Why the command did not succeed, if it said."""
        _, found, reason = ("\n" + self.stderr).rpartition("\nlockstep: ")
        return reason.strip() if found else None


class Progress:
    """Copies the command's standard error to a stream, if there is one, and keeps its lines.

    A notebook understands a carriage return but not the code that clears a line, so spaces do that.
    """

    def __init__(self, stream: TextIO | None) -> None:
        self.lines: list[str] = []
        self._stream = stream
        self._unfinished = b""
        self._bar_width = 0

    def follow(self, descriptor: int) -> None:
        """Returns when all that could write to the descriptor have ended."""
        while True:
            try:
                data = os.read(descriptor, 1 << 16)
            except OSError:  # is how a pseudo-terminal ends on Linux
                return
            if not data:
                return
            self._take(data)

    def _take(self, data: bytes) -> None:
        parts = [part.rpartition(CLEAR_LINE)[2] for part in (self._unfinished + data).split(b"\n")]
        self._unfinished = parts[-1]
        *lines, bar = (part.decode(errors="replace") for part in parts)
        self.lines += lines
        if self._stream is None:
            return
        erase = "\r" + " " * self._bar_width + "\r" if self._bar_width else ""
        self._stream.write(erase + "".join(line + "\n" for line in lines) + bar)
        self._stream.flush()
        self._bar_width = len(bar)


def given_now(out: str) -> str:
    """Returns the time, and the directory that is at `out`, as cmd/lockstep/given.go reads them."""
    try:
        directory = os.stat(out)
    except (FileNotFoundError, NotADirectoryError, ValueError):
        return f"{time.time_ns()} 0"
    except OSError:  # The command looks for itself.
        return str(time.time_ns())
    try:
        names = b"".join(sorted(os.listdir(os.fsencode(out) + b"/_lockstep")))
        entries = f"\t{directory.st_mtime_ns}\t{zlib.crc32(names)}"
    except OSError:
        entries = ""
    return f"{time.time_ns()} {directory.st_ino} {directory.st_dev} {os.uname().nodename}{entries}"


def run(arguments: Sequence[str], show_progress: bool, given: str | None = None) -> Outcome:
    """Runs the command to its end. On Ctrl-C it waits for the job to stop, unless there is a second one.

    It overwrites nothing that came after `given`, a value of given_now().
    """
    progress = Progress(sys.stderr if show_progress else None)
    columns = _columns(sys.stderr) if show_progress else 0
    ours, theirs = _terminal(columns) if columns else os.pipe()
    lifeline, held = _lifeline()
    with open(ours, "rb"), open(held, "wb"), tempfile.TemporaryFile() as stdout:
        # In a session of its own it does not get the terminal's Ctrl-C as well as ours, which would make two.
        with open(theirs, "wb"), open(lifeline, "rb"):
            process = subprocess.Popen(
                ["lockstep", *arguments],
                executable=EXECUTABLE,
                env=_environment() | {"LOCKSTEP_GIVEN": str(given or time.time_ns()), "LOCKSTEP_LIFELINE": str(lifeline)},
                pass_fds=[lifeline],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=theirs,
                start_new_session=True,
            )
        try:
            progress.follow(ours)
            process.wait()
        except BaseException:  # Ctrl-C, or a scheduler's timeout
            process.send_signal(signal.SIGINT)
            progress.follow(ours)
            raise
        finally:
            _end(process)
        stdout.seek(0)
        return Outcome(process.returncode, stdout.read().decode(errors="replace"), "\n".join(progress.lines))


@contextmanager
def temporary_location(arguments: Sequence[str], refusal: type[Exception]) -> Iterator[str]:
    """Gives the URL of an output location. The command removes it afterwards, even if this process is killed."""
    lifeline, held = _lifeline()
    with open(held, "wb"), tempfile.TemporaryFile() as stderr:
        with open(lifeline, "rb"):
            process = subprocess.Popen(
                ["lockstep", "hold-place", *arguments],
                executable=EXECUTABLE,
                env=_environment() | {"LOCKSTEP_LIFELINE": str(lifeline)},
                pass_fds=[lifeline],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=stderr,
                start_new_session=True,
            )
        try:
            assert process.stdout
            with process.stdout:
                url = os.fsdecode(process.stdout.read())
            if url:
                yield url
        finally:
            process.terminate()  # The lifeline stays open: its end would be a second signal, which cuts the removal short.
            process.wait()
        stderr.seek(0)
        said = stderr.read().decode(errors="replace")
        if not url:
            raise refusal(said.removeprefix("lockstep: ").strip())
        sys.stderr.write(said)


def _lifeline() -> tuple[int, int]:
    """Returns the ends of a pipe. However this process ends, that closes it, and the command then stops its job."""
    theirs, ours = os.pipe()
    with open(theirs, "rb"):
        return fcntl.fcntl(theirs, fcntl.F_DUPFD_CLOEXEC, 3), ours  # In a daemon, it may have got a standard stream's number.


def _end(process: subprocess.Popen[bytes]) -> None:
    """Ends the command at once, unless it has standbys to tell: if it were killed, they would finish the job."""
    try:
        for _ in range(STOP_SECONDS * 10):
            process.terminate()  # again and again, since one that comes right after the first signal is lost
            with suppress(subprocess.TimeoutExpired):
                process.wait(0.1)
                return
    finally:
        process.kill()
        process.wait()


def _columns(stream: TextIO) -> int:
    """Returns the room for a bar, or 0 if nobody watches the stream."""
    if "ipykernel" in sys.modules:
        return NOTEBOOK_COLUMNS
    try:
        return os.get_terminal_size(stream.fileno()).columns
    except (AttributeError, OSError):
        return 0


def _terminal(columns: int) -> tuple[int, int]:
    """Returns the ends of a pseudo-terminal, on which the command draws a bar instead of logging."""
    ours, theirs = pty.openpty()
    tty.setraw(theirs)
    termios.tcsetwinsize(theirs, (1, columns))
    return ours, theirs
