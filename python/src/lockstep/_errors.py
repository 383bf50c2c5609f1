import errno
import re
from typing import Any

PASSING_ERRNOS = {errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.EHOSTDOWN, errno.EMFILE, errno.ENOMEM}
# pyarrow, deltalake and botocore tell an outage of AWS from its other answers only in words.
OUTAGE = re.compile(
    r"AWS Error (NETWORK_CONNECTION|SERVICE_UNAVAILABLE|SLOW_DOWN|THROTTLING|INTERNAL_FAILURE|REQUEST_TIMEOUT)"
    r"|(HTTP status|status code:) (5\d\d|408|429)|HTTP error|error sending request|\(reached max retries"
)
# The clients of catalogs need not be installed, so the classes of their outages are known by name.
OUTAGE_CLASSES = {
    *("ConnectionError", "TimeoutError"),  # of Python, and of several libraries
    *("Timeout", "ChunkedEncodingError", "RetryError"),  # of requests
    "HTTPClientError",  # of botocore
    "OperationalError",  # of databases
    "TTransportException",  # of Hive's Thrift
}
PASSING_STATUSES = {408, 429, *range(500, 600)} - {501}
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
    """The job did not finish, or an outage kept it from beginning. The same call resumes it, with the report's run_id if any."""


class Wrong(Error):
    """`verify` found that the output is not the join."""


def unreadable(what: str, error: Exception) -> Error:
    """Returns the exception for an input that cannot be read: a refusal, unless trying again may help."""
    said = ARROW.sub(": ", str(error))
    return (Failed if _may_pass(error) or OUTAGE.search(said) else Refused)(f"{what}: {said}")


def _may_pass(error: BaseException | None) -> bool:
    return error is not None and (
        getattr(error, "errno", None) in PASSING_ERRNOS
        or getattr(getattr(error, "response", None), "status_code", None) in PASSING_STATUSES
        or any(kind.__name__ in OUTAGE_CLASSES for kind in type(error).__mro__)
        or _may_pass(error.__cause__)
    )


def raise_if_outage(what: str, error: Exception) -> None:
    if isinstance(verdict := unreadable(what, error), Failed):
        raise verdict from error
