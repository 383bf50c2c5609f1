"""Exact joins of large Parquet tables, and programs of your own. This package runs the lockstep command, which it carries.

result = lockstep.join("variants", "samples", on="sample_id", out="joined", how="left")
result = lockstep.sql("SELECT chrom, count(*) FROM calls GROUP BY ALL", tables={"calls": "variants"}, out="by_chrom")
result = lockstep.run("program.py", out="counts", workers=8)
result.rows, result.report, result.dataset()
"""

from lockstep._api import How, Keys, Result, dry_run, dry_run_sql, join, run, sql, verify
from lockstep._errors import Error, Failed, Refused, Wrong
from lockstep._round import Round
from lockstep._tables import Table
from lockstep._target import Mode

__all__ = [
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
