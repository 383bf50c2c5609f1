"""The files of a pyarrow dataset."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

from lockstep._errors import Refused, unreadable
from lockstep._formats._dataset_list import Snapshot, read_files
from lockstep._store import _files


def snapshot(dataset: ds.Dataset) -> Snapshot:
    if not isinstance(dataset, ds.FileSystemDataset) or not isinstance(dataset.format, ds.ParquetFileFormat):
        raise Refused("the dataset is not one of Parquet files, and workers can read nothing else: write it out first")
    try:
        fragments = list(dataset.get_fragments())
    except ValueError as error:
        raise Refused("the dataset has a filter, which the join would ignore: give it as left_where or right_where") from error
    if not dataset.partition_expression.equals(ds.scalar(True)):
        raise Refused("the dataset has a root partition, which the join would ignore: give each fragment its values")
    with ThreadPoolExecutor(_files.REQUESTS_AT_ONCE) as pool:
        files = list(pool.map(lambda fragment: _whole_file(fragment, dataset.schema), fragments))
    if fragments:
        _check_same_store(fragments[0])
    return Snapshot("the dataset", dataset.schema, read_files(files))


def _whole_file(fragment: ds.ParquetFileFragment, schema: pa.Schema) -> tuple[str, dict[str, object]]:
    """Returns a fragment's URL and partition values."""
    url = _url(fragment)
    try:
        is_whole = sum(group.num_rows for group in fragment.row_groups) == fragment.metadata.num_rows
    except (OSError, pa.ArrowException) as error:
        raise unreadable(f"cannot read the footer of {url}", error) from error
    if not is_whole:
        raise Refused(f"the dataset has only some row groups of {url}, and the join would read them all")
    return url, _partition_values(fragment, schema)


def _partition_values(fragment: ds.ParquetFileFragment, schema: pa.Schema) -> dict[str, object]:
    values: dict[str, object] = ds.get_partition_keys(fragment.partition_expression)
    # Python's times end at microseconds, so these are taken from a row, as Arrow's scalars.
    times = [column.name for column in schema if column.type == pa.time64("ns") and column.name in values]
    if times and fragment.metadata.num_rows > 0:
        try:
            row = ds.Scanner.from_fragment(fragment, schema=schema, columns=times).head(1)
        except (OSError, pa.ArrowException) as error:
            raise unreadable(f"cannot read the first row of {_url(fragment)}", error) from error
        values |= {name: row[name][0] for name in times}
    return values


def _url(fragment: ds.FileFragment) -> str:
    filesystem, path = fragment.filesystem, fragment.path
    while isinstance(filesystem, pyarrow.fs.SubTreeFileSystem):
        filesystem, path = filesystem.base_fs, filesystem.base_path + path
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        return str(path)
    if isinstance(filesystem, pyarrow.fs.S3FileSystem):
        return f"s3://{path}"
    raise Refused(
        "the dataset is on neither pyarrow's local file system nor its S3, so workers cannot find its files "
        "(if it was made from a DeltaTable, give that instead)"
    )


def _check_same_store(fragment: ds.FileFragment) -> None:
    """A dataset may have been opened with an endpoint of its own, and another server may have a file of the same name."""
    filesystem, path = _files.locate(_url(fragment))
    advice = "set AWS_ENDPOINT_URL_S3 and the other AWS settings to those of the dataset"
    try:
        theirs = fragment.filesystem.get_file_info(fragment.path)
    except OSError as error:
        raise unreadable(f"cannot reach {_url(fragment)}", error) from error
    try:
        ours = filesystem.get_file_info(path)
    except OSError as error:
        raise Refused(f"cannot reach {_url(fragment)} ({error}): {advice}") from error
    if (ours.size, ours.mtime_ns) != (theirs.size, theirs.mtime_ns):
        raise Refused(f"{_url(fragment)} is not the dataset's file: {advice}")
