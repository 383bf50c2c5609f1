"""Counts each kind of allele in each population, with DuckDB on every worker and a shuffle between its queries.

    lockstep gen --out data --variants 2000000 --samples 300000
    lockstep run examples/alleles/alleles.py --args data --out counts --workers 8

The result is that of

    SELECT cohort AS population, chromosome, change AS allele, count(*) AS count
    FROM 'data/variants/*.parquet' JOIN 'data/samples/*.parquet' USING (sample_id)
    WHERE quality >= 30 GROUP BY ALL
"""

# The tables that r.read may read. If their files change, it is another job.
# lockstep-input: {args}/variants
# lockstep-input: {args}/samples

import duckdb
import pyarrow as pa

# Each round takes a part of the variants. That bounds its time, and what a death costs.
ROUNDS = 5


def step(r):
    db = duckdb.connect(config={"memory_limit": f"{r.memory // 2}B", "threads": pa.cpu_count()})
    samples, counts = r.load() or (r.shuffle(r.read(f"{r.args}/samples", ["sample_id", "cohort"]), by=["sample_id"]), [])

    # Counting before the shuffle keeps one sample with many variants from swamping its rank.
    passed = r.read(f"{r.args}/variants", ["sample_id", "chromosome", "change"], "quality >= 30", part=(r.number - 1, ROUNDS))
    db.register("passed", passed)
    db.register("variants", r.shuffle(db.sql("SELECT *, count(*) AS count FROM passed GROUP BY ALL"), by=["sample_id"]))
    db.register("samples", samples)
    counts.append(pa.table(db.sql("""SELECT cohort AS population, chromosome, change AS allele, sum(count)::BIGINT AS count
                                     FROM variants JOIN samples USING (sample_id) GROUP BY ALL""")))
    if r.number < ROUNDS:
        r.save((samples, counts))
        return True

    db.register("counts", r.shuffle(pa.concat_tables(counts), by=["population", "chromosome", "allele"]))
    r.write(db.sql("SELECT population, chromosome, allele, sum(count)::BIGINT AS count FROM counts GROUP BY ALL"))
    return False
