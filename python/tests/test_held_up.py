"""An overwrite counts from its call, however long its tables take to arrive."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep


def test_an_overwrite_that_waits_for_its_table_replaces_no_later_output(tmp_path):
    def overwrite(table):
        lockstep.sql("SELECT k FROM t", tables={"t": table}, out=tmp_path / "out", overwrite=True, workers=1, no_namespaces=True)

    def slowly():
        time.sleep(2)  # The call's time is known only to within the time that its mark takes to write.
        overwrite(pa.table({"k": [2]}))
        yield old

    old = pa.record_batch({"k": [1]})
    with pytest.raises(lockstep.Refused, match="after this command began"):
        overwrite(pa.RecordBatchReader.from_batches(old.schema, slowly()))
    assert pq.read_table(tmp_path / "out")["k"].to_pylist() == [2]
