"""What a refusal says of overwriting."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep


def test_advice_to_overwrite_says_what_would_be_deleted():
    pq.write_table(pa.table({"k": range(1500), "day": [1, 2, 3] * 500}), "days.parquet")
    flags = {"on": "k", "out": "out", "workers": 1}
    lockstep.join("days.parquet", "days.parquet", **flags, how="semi", partition_by="day")
    for call in (lockstep.join, lockstep.dry_run):
        with pytest.raises(lockstep.Refused, match="would delete 1,500 rows in 3 files, in 3 partitions: day=1, day=2, day=3"):
            call("days.parquet", "days.parquet", **flags)
