"""Draws a join from a seed, and writes its two tables at any size.

Every value is an SQL expression of the row's number, i. In a column's template, {n} is a
number that the row draws from the column's range, and {r} is a random one that goes with it.
"""

import dataclasses
import math
import random

import duckdb
import polars
import pyarrow
import pyarrow.compute
import pyarrow.parquet

WORDS = "the of sample variant reads were aligned to quality filter passed low depth in exon gene".split()
PROSE = " ".join(random.Random(0).choices(WORDS, k=300))
VALUES = {
    "int": "({n} % 2000000000)::int",
    "long": "({r} >> 1)::bigint",
    "serial": "i * 7 + ({n} % 7)::bigint",
    "double": "({r} % 1000000000) / 997",
    "float": "(({r} % 1000000) / 997)::float",
    "bool": "{r} % 8 = 0",
    "date": "date '2000-01-01' + ({n} % 9000)::int",
    "timestamp": "make_timestamp(1700000000000000 + i * 1000 + ({n} % 1000)::bigint)",
    "decimal": "({n} % 10000000)::decimal(12, 2)",
    "wide-decimal": "({r} % 1000000000000)::decimal(30, 6)",
    "name": "'name-' || {n} % 100000000",
    "hex": "hex({r}) || hex(hash({r}))",
    "digest": "unhex(md5({r}::varchar))",
    "text": f"substr('{PROSE}', ({{r}} % 1000)::int, 20) || substr('{PROSE}', ({{r}} % 997)::int, ({{r}} % 101)::int)",
    "long-tail": "repeat(hex({r}), (2000 / (1 + {r} % 2000))::int)",
    "rare-long": "if(hash(i) % 5000 = 0, repeat('ACGT', 20000), 'A' || {n} % 50)",
    "ints": "[(hash({r}, e) % 1000)::int for e in range(({r} % 9)::int)]",
    "embedding": "[((hash({r}, e) % 1000000) / 997)::float for e in range(128)]",
    "tags": "['tag-' || hash({r}, e) % 300 for e in range(({r} % 5)::int)]",
    "struct": "{{'a': ({n} % 1000)::int, 'b': 'b' || {r} % 5000, 'c': {{'d': ({r} % 100000) / 7}}}}",
    "structs": "[{{'at': (hash({r}, e) % 100000)::bigint, 'what': 'e' || hash(e, {r}) % 40}} for e in range(({r} % 4)::int)]",
    "map": "map(['a', 'b' || {r} % 20], [({n} % 100)::int, ({r} % 100000)::int])",
}
# A file is made in memory, so it has at most FILE_VALUES, of which most kinds count as 2.
FILE_VALUES, WEIGHTS = 200e6, {"embedding": 70, "long-tail": 20, "text": 10, "structs": 8, "map": 8, "hex": 5}
# The columns of a key, from its number k.
KEYS = {
    "int": ["k::int"],
    "long": ["k"],
    "scattered": ["(hash(k) >> 1)::bigint"],
    "decimal": ["k::decimal(20, 2)"],
    "timestamp": ["make_timestamp(1600000000000000 + k * 1000)"],
    "string": ["'S' || (1000000000 + k)"],
    "digest": ["unhex(md5(k::varchar))"],
    "url": ["'https://data.example.org/projects/cohort/samples/' || k || '/' || repeat(hex(hash(k)), 8)"],
    "pair": ["(k // 365)::int", "date '2024-01-01' + (k % 365)::int"],
    "alleles": ["'chr' || k // 4000000", "(k % 4000000)::int", "['A', 'C', 'G', 'T'][1 + k % 4]",
                "if(hash(k) % 5000 = 0, repeat('ACG', 25000), ['C', 'G', 'T', 'AT'][1 + k % 4])"],
}


@dataclasses.dataclass(frozen=True)
class Column:
    kind: str
    distinct: int = 0  # no limit
    nulls: float = 0

    def sql(self, salt):
        own = f"hash(xor(h, {salt}::ubigint))"
        n = f"({own} % {self.distinct}::ubigint)" if self.distinct else f"({own} >> 2)"
        value = VALUES[self.kind].format(n=n, r=f"hash({n} + {salt})" if self.distinct else own)
        return f"if({own} >> 54 < {round(self.nulls * 1024)}, NULL, {value})" if self.nulls else value


@dataclasses.dataclass(frozen=True)
class Table:
    columns: tuple = (Column("int"), Column("double"), Column("name", 1000))
    writer: str = "duckdb"
    codec: str = "snappy"
    files: int = 8
    group_rows: int = 122880

    def __str__(self):
        kinds = ",".join(sorted({c.kind for c in self.columns}))
        return f"{len(self.columns)} of {kinds} by {self.writer} {self.codec} in {self.files} files of groups of {self.group_rows}"


@dataclasses.dataclass(frozen=True)
class Join:
    large: Table = Table()
    small: Table = Table()
    how: str = "inner"
    swapped: bool = False  # the small table is the left one
    key: str = "long"
    ratio: float = 0.1  # of the small table's rows to the large one's
    matches: float = 0.9  # the share of the large table's rows that have a partner
    fan_out: int = 1
    order: str = "random"  # of the large table's keys, or zipf, runs or sorted
    null_keys: float = 0
    heavy: tuple = (0, 0)  # rows of the small table that have one rarely wanted key, and the bytes that each has more

    @property
    def on(self):
        return ",".join(f"k{i}" for i in range(len(KEYS[self.key])))

    def __str__(self):
        words = " ".join(f"{f.name}={getattr(self, f.name)}" for f in dataclasses.fields(self)[2:] if getattr(self, f.name) != f.default)
        return f"{words}; large: {self.large}; small: {self.small}"


# Tables that were once slow.
KNOWN = {
    "rare-long": Join(large=Table((Column("int"), Column("rare-long")))),
    "alleles": Join(key="alleles"),
    "one-group": Join(large=Table(files=1, group_rows=1 << 30), small=Table(files=1, group_rows=1 << 30)),
    "few-match": Join(matches=0.001),
    "long-keys": Join(key="url"),
    "large-dictionary": Join(large=Table((Column("int"), Column("hex", 500_000)), "categorical", files=2, group_rows=50_000)),
    "heavy-key": Join(how="full", heavy=(200, 128_000)),
}


def draw(name):
    """Returns the join for a seed, or for the name of a known one."""
    if name in KNOWN:
        return KNOWN[name]
    rng = random.Random(int(name))
    pick = rng.choice

    def table():
        kinds = rng.sample(list(VALUES), pick([1, 2, 4, 8]))
        width = round(2 * 500 ** (rng.random() ** 2))
        columns = tuple(Column(pick(kinds), pick([3, 100, 10_000, 500_000, 0, 0]), pick([0, 0, 0, 0.01, 0.3, 0.95])) for _ in range(width - 1))
        return Table(columns, pick(list(WRITERS)), pick(["snappy", "snappy", "zstd", "zstd", "gzip", "lz4", "uncompressed"]),
                     pick([1, 1, 3, 16, 200]), pick([4096, 30_000, 122_880, 122_880, 1 << 20, 1 << 30]))

    return Join(
        table(), table(), pick(["inner"] * 5 + ["left", "left", "right", "full", "semi", "anti"]), rng.random() < 0.2, pick(list(KEYS)),
        pick([0.0001, 0.01, 0.1, 0.1, 0.3, 1]), pick([0.001, 0.02, 0.3, 0.9, 1, 1]), pick([1, 1, 1, 1, 3, 20]),
        pick(["random", "random", "zipf", "runs", "sorted"]), pick([0, 0, 0.02, 0.4]), pick([(0, 0)] * 6 + [(5000, 0), (200, 128_000)]))


def write(join, rows, directory):
    """Writes the directories large and small, the first with so many rows."""
    keys = math.ceil(rows * join.ratio / join.fan_out)
    heavy_rows, heavy_bytes = join.heavy
    # The small table has the even numbers. An odd one lies among those, so statistics do not show that it has no partner.
    wanted = {
        "random": f"hash(i, 1) % {keys}",
        "zipf": f"floor(pow({keys}, hash(i, 1) / 2 ** 64)) - 1",
        "runs": f"hash(i // 30, 1) % {keys}",
        "sorted": f"i * {keys} // {rows}",
    }[join.order]
    large = f"2 * ({wanted})::bigint + (hash(hash(i), 2) % 100000 >= {join.matches * 100000})::int"
    large = f"if(hash(hash(i), 3) % 1000 < {join.null_keys * 1000}, NULL, {large})"
    small = f"2 * (i // {join.fan_out})" if join.order == "sorted" else f"2 * (i * 2147483647 % {keys})"
    more = []
    if heavy_rows:
        large = f"if(i % {rows // 3 + 1} = 0, {2 * keys}, {large})"
        small = f"if(i >= {keys * join.fan_out}, {2 * keys}, {small})"
        more = [f"if(k = {2 * keys}, array_to_string([hex(hash(i, e)) for e in range({heavy_bytes // 16})], ''), '') AS note"]
    for name, table, count, key, extra in (("large", join.large, rows, large, []), ("small", join.small, keys * join.fan_out + heavy_rows, small, more)):
        columns = [f"{sql} AS k{n}" for n, sql in enumerate(KEYS[join.key])]
        columns += [f"{c.sql(2 * n + (name == 'small'))} AS {name}{n}" for n, c in enumerate(table.columns)] + extra
        (directory / name).mkdir(parents=True)
        values = count * (len(KEYS[join.key]) + sum(WEIGHTS.get(c.kind, 2) for c in table.columns))
        files = max(min(table.files, math.ceil(count / 1000)), math.ceil(values / FILE_VALUES))
        with duckdb.connect(config={"threads": 2}) as db:
            db.execute("SET enable_progress_bar = false")
            for n in range(files):
                query = f"SELECT {', '.join(columns)} FROM (SELECT i, hash(hash(i), 4) AS h, {key} AS k FROM range({count * n // files}, {count * (n + 1) // files}) t(i))"
                WRITERS[table.writer](db, query, directory / name / f"{n:04}.parquet", table)


def by_duckdb(version):
    def write_file(db, query, path, table):
        db.execute(f"COPY ({query}) TO '{path}' (COMPRESSION {table.codec}, ROW_GROUP_SIZE {table.group_rows}, PARQUET_VERSION {version})")
    return write_file


def arrow_table(db, query):
    db.execute("SET arrow_large_buffer_size = true")
    return db.sql(query).to_arrow_table()


def by_pyarrow(prepare=lambda rows: rows, encodings=None, **options):
    def write_file(db, query, path, table):
        rows = prepare(arrow_table(db, query))
        chosen = encodings and {f.name: encodings[str(f.type)] for f in rows.schema if str(f.type) in encodings}
        pyarrow.parquet.write_table(rows, path, row_group_size=table.group_rows, column_encoding=chosen, compression_level=LEVELS.get(table.codec),
                                    compression=table.codec.replace("uncompressed", "none"), **options)
    return write_file


def categorical(rows):
    """As pandas has them: every row group gets all of the file's categories."""
    for i, field in enumerate(rows.schema):
        if field.type == pyarrow.large_string() and not field.name.startswith("k"):
            values = pyarrow.compute.dictionary_encode(rows[i].combine_chunks())
            if 2 * len(values.dictionary) <= len(values):
                rows = rows.set_column(i, field.name, values)
    return rows


def by_polars(db, query, path, table):
    polars.from_arrow(arrow_table(db, query)).write_parquet(path, compression=table.codec, compression_level=LEVELS.get(table.codec), row_group_size=table.group_rows)


LEVELS = {"gzip": 1}  # its default takes minutes
DELTAS = {"int32": "DELTA_BINARY_PACKED", "int64": "DELTA_BINARY_PACKED", "large_string": "DELTA_BYTE_ARRAY",
          "float": "BYTE_STREAM_SPLIT", "double": "BYTE_STREAM_SPLIT"}
WRITERS = {
    "duckdb": by_duckdb("v1"),
    "duckdb-v2": by_duckdb("v2"),
    "pyarrow": by_pyarrow(),
    "pyarrow-plain": by_pyarrow(use_dictionary=False, write_page_index=True, data_page_size=64 << 10),
    "pyarrow-delta": by_pyarrow(encodings=DELTAS, use_dictionary=False, data_page_version="2.0"),
    "categorical": by_pyarrow(categorical),
    "polars": by_polars,
}
