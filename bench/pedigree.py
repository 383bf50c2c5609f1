"""The input of examples/relatives, and the check of its output.

    pedigree.py make TABLE PEOPLE REACH SEED
    pedigree.py check TABLE OUT

Four generations of PEOPLE each live in valleys of 2,000. A child's parents are a couple within REACH
places of it, so with a short reach families are long chains. Half of all people are sampled.
"""

import sys

import duckdb

VALLEY, FILES, THIRD_DEGREE = 2000, 32, 0.0442


def make(table, people, reach, seed):
    duckdb.sql(f"""
        COPY (
            WITH children AS (
                SELECT i AS child, i - {people} - i % {VALLEY}
                    + (i + (hash(i, {seed}) % {reach})::BIGINT) % {VALLEY} // 2 * 2 AS couple
                FROM range({people}, 4 * {people}) t(i)),
            parents AS (SELECT child, couple + unnest([0, 1]) AS parent FROM children),
            ancestors AS (
                SELECT i AS person, i AS ancestor, 0 AS depth FROM range(4 * {people}) t(i)
                UNION ALL SELECT child, parent, 1 FROM parents
                UNION ALL SELECT a.child, b.parent, 2 FROM parents a JOIN parents b ON a.parent = b.child),
            sampled AS (
                SELECT (hash(person, {seed}, 'id') >> 16)::BIGINT AS id, ancestor, depth FROM ancestors
                WHERE hash(person, {seed}, 'sampled') % 2 = 0)
            SELECT a.id AS sample_a, b.id AS sample_b, a.id % {FILES} AS part,
                max(0.5 ** (a.depth + b.depth + (a.depth * b.depth = 0)::INT)) AS kinship
            FROM sampled a JOIN sampled b ON a.ancestor = b.ancestor AND a.id < b.id GROUP BY ALL
        ) TO '{table}' (FORMAT parquet, PARTITION_BY part)""")


def check(table, out):
    parent = {}

    def find(sample):
        while parent.setdefault(sample, sample) != sample:
            parent[sample] = parent[parent[sample]]
            sample = parent[sample]
        return sample

    pairs = duckdb.sql(f"SELECT sample_a, sample_b FROM '{table}/*/*.parquet' WHERE kinship >= {THIRD_DEGREE}").fetchall()
    for pair in pairs:
        low, high = sorted(map(find, pair))
        parent[high] = low
    got = duckdb.sql(f"SELECT sample_id, family FROM '{out}/*.parquet' ORDER BY ALL").fetchall()
    if got != [(sample, find(sample)) for sample in sorted(parent)]:
        sys.exit("the families are not those of union-find")
    print(len(pairs))


if __name__ == "__main__":
    {"make": make, "check": check}[sys.argv[1]](*sys.argv[2:])
