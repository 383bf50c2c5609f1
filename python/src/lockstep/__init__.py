"""Exact joins of large Parquet tables, and programs of your own. This package runs the lockstep command, which it carries.

result = lockstep.join("variants", "samples", on="sample_id", out="joined", how="left")
result = lockstep.sql("SELECT chrom, count(*) FROM calls GROUP BY ALL", tables={"calls": "variants"}, out="by_chrom")
frame = lockstep.sql("DESCRIBE calls", tables={"calls": "variants"}).df()
result = lockstep.run("program.py", out="counts", workers=8)
result.rows, result.report, result.dataset()

_api has those calls. Below it are _client, then _formats, then _store. _worker runs a program's steps, and uses none of them.
Both sides use _arrow. _command stays beside the executable that it runs.
"""

from lockstep._api import How, Keys, Result, dry_run, dry_run_sql, join, run, sql, verify
from lockstep._client._answer import Answer
from lockstep._client._inputs import Table
from lockstep._errors import Error, Failed, Refused, Wrong
from lockstep._formats._target import Mode
from lockstep._worker._round import Round

__all__ = [
    "Answer",
    "Error",
    "Failed",
    "How",
    "Keys",
    "Mode",
    "Refused",
    "Result",
    "Round",
    "Table",
    "Wrong",
    "dry_run",
    "dry_run_sql",
    "join",
    "run",
    "sql",
    "verify",
]
