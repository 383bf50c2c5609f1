"""A job's output in a plain location, as a pyarrow dataset."""

from collections.abc import Mapping, Sequence

import pyarrow as pa
import pyarrow.dataset

from lockstep._formats import _int96
from lockstep._store import _files


def of(root: str, urls: Sequence[str], partition_columns: Sequence[Mapping[str, str]]) -> pyarrow.dataset.Dataset:
    """Returns a dataset of files below a directory. Each partition column has a name and a type."""
    if not urls:
        return pyarrow.dataset.dataset(pa.table({}))
    filesystem, path = _files.locate(root)
    in_paths = pa.schema((column["name"], pa.type_for_alias(column["type"])) for column in partition_columns)

    def with_unit(unit: str) -> pyarrow.dataset.Dataset:
        return pyarrow.dataset.dataset(
            sorted(_files.split(url)[1] for url in urls),  # As for other readers, the first by name gives the columns.
            format=pyarrow.dataset.ParquetFileFormat(coerce_int96_timestamp_unit=unit),
            filesystem=filesystem,
            partitioning=pyarrow.dataset.partitioning(in_paths, flavor="hive") if partition_columns else None,
            partition_base_dir=path,
        )

    return _int96.in_exact_units(with_unit, urls)
