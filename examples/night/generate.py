"""Writes the tables of a genomics lab's night, for the statements beside this file. It needs DuckDB.

    python examples/night/generate.py night --calls 1000000
    lockstep sql $(for t in night/*; do echo --table ${t#*/}=$t; done) --file examples/night/burden.sql --out burden

The same seed gives the same rows. A few sites and samples have far more calls than the rest.
"""

import argparse
import pathlib

import duckdb

# Everything is a function of a number. A site lies in or near an exon, and the first chromosomes have the most of those.
MACROS = """
    CREATE MACRO draw(i, what, below) AS (hash(hash(i) // 2 + hash(what, {seed}) // 2) % below::UBIGINT)::BIGINT;
    CREATE MACRO skewed(i, what, below, power) AS floor(below * pow(draw(i, what, 1e9) / 1e9, power))::BIGINT;
    CREATE MACRO exon_chrom(e) AS 'chr' || (1 + skewed(e // 50, 'chrom', 22, 1.4));
    CREATE MACRO exon_start(e) AS (1000 + draw(e // 50, 'gene', 2e8) + draw(e, 'start', 6e4))::INTEGER;
    CREATE MACRO gene_of(e) AS 'GENE' || e // 50;
    CREATE MACRO sample_name(s) AS printf('S%08d', s);
    CREATE TABLE sites AS
        SELECT i AS site, draw(i, 'exon', {exons}) AS exon, exon_chrom(exon) AS chrom,
               (exon_start(exon) + draw(i, 'offset', 600) - 200)::INTEGER AS pos,
               'ACGT'[1 + pos % 4] || repeat('TG', (draw(i, 'deletion', 20) = 0)::INTEGER * (1 + i % 5)) AS ref,
               'ACGT'[1 + (pos + 1 + i % 3) % 4] AS alt
        FROM range({sites}) t(i);
    CREATE TABLE known AS FROM sites QUALIFY site = min(site) OVER (PARTITION BY chrom, pos, ref, alt) ORDER BY chrom, pos, site;
    CREATE TABLE calls AS
        SELECT i AS call_id, sample_name(skewed(i, 'sample', {samples} // 100, 1.5) * 100) AS sample_id, chrom, pos, ref, alt,
               (1 + draw(i, 'copies', 3) // 2)::TINYINT AS copies, (5 + draw(i, 'depth', 60))::INTEGER AS depth,
               (draw(i, 'quality', 990) / 10)::FLOAT AS quality
        FROM range({calls}) t(i) JOIN sites ON site = skewed(i, 'site', {sites}, 4) ORDER BY i;
"""

HAIL_KEY = "{{'contig': chrom, 'position': pos}} AS locus, [ref, alt] AS alleles"
TABLES = {
    "calls": "FROM calls",
    "sorted_calls": "FROM calls ORDER BY chrom, pos, call_id",
    "samples": """SELECT sample_name(i) AS sample_id, 'cohort' || skewed(i, 'cohort', 12, 2) AS cohort,
                  draw(i, 'case', 4) = 0 AS affected, DATE '1940-01-01' + draw(i, 'born', 25000)::INTEGER AS born
                  FROM range({samples}) t(i)""",
    "frequencies": """SELECT chrom, pos, ref, alt, (1 / (2 + site) ** 0.75)::FLOAT AS frequency
                      FROM known WHERE draw(site, 'seen', 10) < 8""",
    "names": "SELECT chrom, pos, ref, alt, 'rs' || draw(site, 'rs', 1e9) AS rsid FROM known WHERE draw(site, 'named', 10) < 9",
    "effects": """SELECT chrom, pos, ref, alt, gene_of(exon) AS gene,
                  ['low', 'moderate', 'high'][1 + skewed(site, 'impact', 3, 3)] AS impact
                  FROM known WHERE draw(site, 'coding', 10) < 4""",
    "clinical": """SELECT chrom, pos, ref, alt,
                   ['benign', 'uncertain', 'pathogenic'][1 + skewed(site, 'verdict', 3, 2)] AS verdict
                   FROM known WHERE draw(site, 'judged', 10) < 1""",
    "bare_names": "SELECT chrom[4:] AS chrom, pos, ref, alt, 'rs' || draw(site, 'rs', 1e9) AS rsid FROM known WHERE site % 2 = 0",
    "exons": """SELECT exon_chrom(i) AS chrom, exon_start(i) AS start, start + 40 + skewed(i, 'length', 600, 4)::INTEGER AS stop,
                gene_of(i) AS gene, i AS exon_id FROM range({exons}) t(i)""",
    "hail_calls": f"SELECT {HAIL_KEY}, sample_id, copies FROM calls",
    # As in a VCF file: a row for each site, with its annotations, and the genotypes of 100 samples.
    "variants": """SELECT chrom, pos, ref, [alt, 'N'][:1 + (draw(site, 'third', 20) = 0)::INTEGER] AS alt,
                   if(draw(site, 'filter', 10) = 0, ['LowQual'], ['PASS']) AS filter,
                   {{'csq': [concat_ws('|', ['synonymous', 'missense', 'stop_gained'][1 + skewed(site * 8 + t, 'effect', 3, 3)],
                                       gene_of(exon), 'T' || t) FOR t IN range(draw(site, 'transcripts', 5))]}} AS info,
                   [{{'sample': sample_name(s), 'gt': ['0/0', '0/1', '1/1'][1 + skewed(site * 100 + s, 'gt', 3, 8)],
                      'dp': draw(site * 100 + s, 'dp', 60)::INTEGER, 'gq': draw(site * 100 + s, 'gq', 99)::INTEGER}}
                    FOR s IN range(100)] AS genotypes
                   FROM known WHERE site % 20 = 0""",
    "hail_sites": f"SELECT {HAIL_KEY}, gene_of(exon) AS gene FROM known WHERE draw(site, 'coding', 10) < 4",
}


def generate(out: pathlib.Path, calls: int, seed: int) -> None:
    sizes = {"seed": seed, "calls": calls, "sites": calls // 5 + 1, "exons": calls // 19 + 1, "samples": calls // 95 + 100}
    db = duckdb.connect()
    db.execute(MACROS.format(**sizes))
    for name, query in TABLES.items():
        (out / name).mkdir(parents=True)
        db.sql(query.format(**sizes)).write_parquet(str(out / name / "part-0.parquet"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=pathlib.Path, help="gets a directory for each table")
    parser.add_argument("--calls", type=int, default=19_000_000)
    parser.add_argument("--seed", type=int, default=1)
    generate(**vars(parser.parse_args()))
