"""Which buckets a call reads without credentials, or pays for. That must hold for what Python reads before the command does."""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path

_arguments: ContextVar[Sequence[str]] = ContextVar("arguments", default=())

FLAGS = "unsigned_bucket", "requester_pays_bucket", "env_file"


@contextmanager
def as_in(arguments: Sequence[str]) -> Iterator[None]:
    """Goes by the FLAGS of a command line, each spelt --flag=value."""
    before = _arguments.set(arguments)
    try:
        yield
    finally:
        _arguments.reset(before)


def is_unsigned(bucket: str) -> bool:
    return bucket in _names("--unsigned-bucket", "LOCKSTEP_UNSIGNED_BUCKET")


def is_paid_for(bucket: str) -> bool:
    return bucket in _names("--requester-pays-bucket", "LOCKSTEP_REQUESTER_PAYS_BUCKET")


def _names(flag: str, variable: str) -> list[str]:
    """As in the command, a flag comes before the environment, and that before its file."""
    given = dict(argument.split("=", 1) for argument in _arguments.get())
    text = given.get(flag, os.environ.get(variable))
    if text is None and (file := given.get("--env-file") or os.environ.get("LOCKSTEP_ENV_FILE")):
        with suppress(OSError):  # The command will tell.
            text = " ".join(
                re.findall(rf"(?m)^\s*(?:export )?{variable}=([^#\n]*)", Path(file).read_text("utf-8-sig", "replace"))
            )
    return re.findall(r"""[^\s,"']+""", text or "")
