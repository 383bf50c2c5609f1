"""What an older deltalake or pyiceberg cannot do is refused before the job."""

import glob

import pyarrow as pa
import pytest
from lakes import Delta, Iceberg

import lockstep

ROWS = pa.table({"k": [1], "night": ["a"]})


@pytest.mark.parametrize(
    ("lake", "library", "too_old", "least", "mode"),
    [
        (Delta(), "deltalake", "1.1.4", "1.2.0", None),
        (Delta(), "deltalake", "1.6.3", "1.6.6", "append"),
        (Iceberg(), "pyiceberg", "0.9.1", "0.10.0", None),
        (Iceberg(), "pyiceberg", "0.9.1", "0.10.0", "append"),
        (Iceberg(), "pyiceberg", "0.11.1", "0.12.0", "overwrite"),
    ],
)
def test_the_least_release(lake, library, too_old, least, mode, monkeypatch):
    lake.create(ROWS.schema, ["night"])
    lake.append(ROWS)
    job = {"tables": {"t": ROWS}, "out": lake.load(), "mode": mode} if mode else {"tables": {"t": lake.load()}, "out": "out"}
    monkeypatch.setattr(f"{library}.__version__", too_old)
    with pytest.raises(lockstep.Refused, match=f"needs {library} {least} or later"):
        lockstep.sql("SELECT * FROM t", workers=1, no_namespaces=True, **job)
    assert not glob.glob("**/lockstep-*", recursive=True)
    monkeypatch.setattr(f"{library}.__version__", least)
    assert lockstep.sql("SELECT * FROM t", workers=1, no_namespaces=True, **job).rows == 1
