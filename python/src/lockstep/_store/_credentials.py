"""Has pyarrow and deltalake find the keys that the command finds.

Unlike Go's SDK, they ignore AWS_DEFAULT_PROFILE, and deltalake signs with empty keys. No option of theirs changes that.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

_editing = threading.Lock()


@contextmanager
def as_the_commands() -> Iterator[None]:
    """Edits the environment that compiled code sees, while a client is made and first used. os.environ stays as it is."""
    variable = os.environ.get
    meant = {name: variable(name) or None for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")}
    meant["AWS_PROFILE"] = variable("AWS_PROFILE") or variable("AWS_DEFAULT_PROFILE") or None
    misread = [name for name in meant if meant[name] != variable(name)]
    with _editing if misread else nullcontext():
        try:
            for name in misread:
                _put(name, meant[name])
            yield
        finally:
            for name in misread:
                _put(name, variable(name))


def _put(name: str, value: str | None) -> None:
    if value is None:
        os.unsetenv(name)
    else:
        os.putenv(name, value)
