"""A table that keeps a schema apart from its files, as a list that begins with that schema (docs/tables.md).

No file is opened here. The command reads every footer anyway, and holds it against the schema.
"""

import json
from collections.abc import Iterable, Mapping
from decimal import Decimal
from functools import lru_cache
from typing import Any, TypeAlias
from urllib.parse import quote

from lockstep._store import _urls

NULL = "__HIVE_DEFAULT_PARTITION__"
Field: TypeAlias = dict[str, Any]


def lines(columns: list[Field], files: Iterable[tuple[str, Mapping[str, object]]], deleted: Mapping[str, str]) -> list[str]:
    """Files are URLs, each with the values of the columns that it may lack. Deleted is by URL: see _deleted."""
    listed = []
    for url, values in files:
        fields = [_urls.line(url), *(f"{_quote(name)}={spell(value)}" for name, value in values.items())]
        listed.append("\t".join([*fields, deleted[url]] if url in deleted else fields))
    return ["#schema\t" + json.dumps(columns, separators=(",", ":")), *sorted(listed)]


def url(path: str) -> str:
    """Java spells a local file with one slash."""
    return _urls.url(path.removeprefix("file://").removeprefix("file:"))


def spell(value: object) -> str:
    """Spells a value as Parquet stores it. A date or a time must be its integer already."""
    if value is None:
        return NULL
    if isinstance(value, Decimal):  # It has its column's scale.
        value = int(format(value, "f").replace(".", ""))
    text = _quote(value if isinstance(value, str | bytes) else str(value).lower())
    return text.replace("_", "%5F") if text == NULL else text


@lru_cache(maxsize=4096)  # Many files share each name and value.
def _quote(text: str | bytes) -> str:
    return quote(text, safe="")
