"""Keys that are expressions, and guards."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep


def test_a_guard_shows_chr1_against_1_and_an_expression_matches_them():
    pq.write_table(pa.table({"#chrom": ["chr1", "chr2", "chr3"], "alleles": [["A", "C"]] * 3}), "calls.parquet")
    pq.write_table(pa.table({"contig": ["1", "2"], "alleles": [["A", "C"]] * 2}), "sites.parquet")

    def join(on, **guards):
        return lockstep.join("calls.parquet", "sites.parquet", on=on, out="out", workers=2, overwrite=True, **guards)

    with pytest.raises(lockstep.Failed, match=r'0 of the 3 left rows.*"chr1".*"1"'):
        join({"#chrom": "contig"}, min_matched="1%")
    with pytest.raises(lockstep.Failed, match="more than one partner"):
        join("alleles", expect="many-to-one")
    bare = """replace("#chrom", 'chr', '')"""
    for on in (f"{bare}=contig,alleles", [f"{bare}=contig", "alleles"], {bare: "contig", "alleles": "alleles"}):
        result = join(on, expect="many-to-one", min_matched=0.6)
        assert sorted(result.dataset().to_table()["#chrom"].to_pylist()) == ["chr1", "chr2"]
