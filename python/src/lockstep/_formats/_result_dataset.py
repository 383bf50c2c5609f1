"""A job's output in a plain location, as a pyarrow dataset or in memory."""

import re
from collections.abc import Mapping, Sequence

import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq

from lockstep._formats import _int96, _legacy_calendar
from lockstep._formats._in_memory import Rows
from lockstep._store import _files

# A logical type, as pyarrow prints a file's schema. It writes no annotation for plain integers.
ANNOTATION = re.compile(r" \((?!Int\()(\w+(?:\([^()]*\))?)\)(?:;| \{)$", re.MULTILINE)


def of(
    root: str, urls: Sequence[str], partition_columns: Sequence[Mapping[str, str]], has_extensions: bool = False
) -> pyarrow.dataset.Dataset:
    """Returns a dataset of files below a directory. Each partition column has a name and a type.

    With the extension types for UUIDs and JSON, pyarrow could not filter it by those columns.
    """
    if not urls:
        return pyarrow.dataset.dataset(pa.table({}))
    filesystem, path = _files.locate(root)
    in_paths = pa.schema((column["name"], pa.type_for_alias(column["type"])) for column in partition_columns)

    def with_unit(unit: str) -> pyarrow.dataset.Dataset:
        return pyarrow.dataset.dataset(
            sorted(_files.split(url)[1] for url in urls),  # As for other readers, the first by name gives the columns.
            format=pyarrow.dataset.ParquetFileFormat(coerce_int96_timestamp_unit=unit, arrow_extensions_enabled=has_extensions),
            filesystem=filesystem,
            partitioning=pyarrow.dataset.partitioning(in_paths, flavor="hive") if partition_columns else None,
            partition_base_dir=path,
        )

    dataset = _int96.in_exact_units(with_unit, urls)
    _legacy_calendar.refuse_shifted(dataset, *_files.read_each(urls[:1], "the footer", lambda _, file: file.metadata, "ns"))
    return dataset


def in_memory(root: str, urls: Sequence[str]) -> tuple[pa.Table, list[bytes]]:
    """Returns the rows of an output with no partitions, and its files if they have a type that Arrow lacks."""
    dataset = of(root, urls, [], has_extensions=True)
    if not urls:
        return dataset.to_table(), []
    urls = sorted(urls)
    if isinstance(dataset, Rows):
        table = dataset.to_table()
    else:  # A dataset's scanner takes names such as __filename for its own.
        unit = dataset.format.read_options.coerce_int96_timestamp_unit
        table = pa.concat_tables(_files.read_each(urls, "the rows", lambda _, file: _as(file.read(), dataset.schema), unit))
    rewritten = pa.BufferOutputStream()
    pq.ParquetWriter(rewritten, table.schema).close()
    kept = _annotations(pq.ParquetFile(rewritten.getvalue()))
    (stored,) = _files.read_each(urls[:1], "the footer", lambda _, file: _annotations(file), "ns")
    return table, [] if stored <= kept else list(map(_bytes_of, urls))


def _as(table: pa.Table, schema: pa.Schema) -> pa.Table:
    return table if table.schema == schema else table.cast(schema)


def _annotations(file: pq.ParquetFile) -> set[str]:
    return set(ANNOTATION.findall(str(file.schema)))


def _bytes_of(url: str) -> bytes:
    filesystem, path = _files.locate(url)
    with filesystem.open_input_file(path) as file:
        return bytes(file.read())
