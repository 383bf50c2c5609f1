"""(chrom, pos) IN (...) looks up 1,000 variants among 3 million calls. It should cost about as much as the same list as texts.
Each row is compared with each pair in turn.
"""
from _queries import *

write(TMP / "calls.parquet", "SELECT 'chr' || (1 + i % 22) AS chrom, hash(i) % 1000000 AS pos FROM range(3000000) t(i)")
variants = sql(f"SELECT DISTINCT chrom, pos FROM '{TMP}/calls.parquet' ORDER BY hash(chrom, pos) LIMIT 1000")
texts, pairs = ", ".join(f"'{c}:{p}'" for c, p in variants), ", ".join(f"('{c}', {p})" for c, p in variants)
control = ask(f"SELECT count(*) FROM calls WHERE chrom || ':' || pos IN ({texts})", calls=TMP / "calls.parquet")
if len(control.rows) != 1:
    cannot(control.said)
done = ask(f"SELECT count(*) FROM calls WHERE (chrom, pos) IN ({pairs})", timeout=int(15 + 10 * control.wall), calls=TMP / "calls.parquet")
if done.rows != control.rows or done.cpu > 10 * control.cpu:
    bug(f"status {done.returncode} after {done.cpu:.0f} s of CPU, where the same list as texts takes {control.cpu:.1f} s")
held()
