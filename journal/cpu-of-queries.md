# The CPU of a query

TPC-H took 2.4 times DuckDB's CPU, although the [scans](selective-scans.md) alone were faster than DuckDB's. A count of 25 rows on 8 workers took 1.3 CPU-seconds,
as much as DuckDB needs for query 6. In a profile of all 13 queries, 29% was page faults and 7% the collector.
