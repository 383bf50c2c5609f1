import errno
import re
from typing import Any

PASSING_ERRNOS = {errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.EHOSTDOWN, errno.EMFILE, errno.ENOMEM}
# pyarrow and deltalake tell an outage of S3 from its other answers only in words.
OUTAGE = re.compile(
    r"AWS Error (NETWORK_CONNECTION|SERVICE_UNAVAILABLE|SLOW_DOWN|THROTTLING|INTERNAL_FAILURE|REQUEST_TIMEOUT)"
    r"|(HTTP status|status code:) (5\d\d|408|429)|HTTP error|error sending request"
)
# deltalake puts a new line and an arrow, perhaps in colour, in place of each colon of a message.
ARROW = re.compile(r"\n\s*(\x1b\[\d+m)?↳(\x1b\[\d+m)? ")


class Error(Exception):
    """The base of this package's exceptions. `report` is the job's, if it came so far as to have one."""

    def __init__(self, reason: str, report: dict[str, Any] | None = None) -> None:
        super().__init__(reason)
        self.report = report


class Refused(Error):
    """Nothing began. Mend what the message names."""


class Failed(Error):
    """The job did not finish, or an outage kept it from beginning. The same call resumes it."""


class Wrong(Error):
    """`verify` found that the output is not the join."""


def unreadable(what: str, error: Exception) -> Error:
    """Returns the exception for an input that cannot be read: a refusal, unless trying again may help."""
    said = ARROW.sub(": ", str(error))
    may_pass = getattr(error, "errno", None) in PASSING_ERRNOS or OUTAGE.search(said)
    return (Failed if may_pass else Refused)(f"{what}: {said}")


def raise_if_outage(what: str, error: Exception) -> None:
    if isinstance(verdict := unreadable(what, error), Failed):
        raise verdict from error
