"""A result's dataset, where one of files cannot give the right columns."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.dataset


class Rows(pyarrow.dataset.InMemoryDataset):  # type: ignore[misc]
    """The rows of some files, in memory. Like a dataset of files, it can be the next job's input."""

    def __init__(self, table: pa.Table, urls: Sequence[str]) -> None:
        super().__init__(table)
        self.urls = urls

    def filter(self, expression: pyarrow.dataset.Expression) -> "Rows":
        rows: Rows = super().filter(expression)
        rows.urls = self.urls
        return rows

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.to_table().__arrow_c_stream__(requested_schema)
