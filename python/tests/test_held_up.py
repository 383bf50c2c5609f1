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


def test_an_overwrite_replaces_no_output_that_is_moved_in_and_then_gets_an_entry(tmp_path):
    def overwrite(table, out):
        lockstep.sql("SELECT k FROM t", tables={"t": table}, out=tmp_path / out, overwrite=True, workers=1, no_namespaces=True)

    def restoring():
        (tmp_path / "backup").rename(tmp_path / "out")
        (tmp_path / "out/_RESTORED").touch()
        yield old

    old = pa.record_batch({"k": [1]})
    overwrite(pa.table({"k": [2]}), "backup")
    time.sleep(0.1)  # Without it, the backup's own times could refuse the call.
    with pytest.raises(lockstep.Refused, match="after this command began"):
        overwrite(pa.RecordBatchReader.from_batches(old.schema, restoring()), "out")
    assert pq.read_table(tmp_path / "out")["k"].to_pylist() == [2]
    overwrite(old, "out")


def test_an_overwrite_on_s3_replaces_no_output_of_a_call_in_the_same_second(start_s3):
    def overwrite(table):
        return lockstep.sql(
            "SELECT k FROM t", tables={"t": table}, out="s3://test/out", overwrite=True, workers=1, no_namespaces=True
        )

    def overtaken():
        overwrite(pa.table({"k": [2]}))
        yield old

    start_s3()
    old = pa.record_batch({"k": [1]})
    time.sleep(-time.time() % 1)  # Both calls then begin within one second, as a rule. The order must hold either way.
    with pytest.raises(lockstep.Refused, match="after this command began"):
        overwrite(pa.RecordBatchReader.from_batches(old.schema, overtaken()))
    for k in range(3):
        assert overwrite(pa.table({"k": [k]})).dataset().to_table()["k"].to_pylist() == [k]
