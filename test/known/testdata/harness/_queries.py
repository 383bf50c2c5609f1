"""What the cases of queries share: their tables, and a query's rows with its CPU."""
import resource

from case import *

TABLES = {}


def table(name, query):
    """Writes a table that every later query is given."""
    TABLES[name] = TMP / f"{name}.parquet"
    write(TABLES[name], query)


def cohort(name, samples, sites):
    """Writes a VCF in which every seventh genotype is 0/1, and returns its path."""
    path = TMP / f"{name}.vcf"
    with path.open("w") as file:
        file.write('##fileformat=VCFv4.2\n##FORMAT=<ID=GT,Number=1,Type=String,Description="">\n##FORMAT=<ID=DP,Number=1,Type=Integer,Description="">\n')
        file.write("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t" + "\t".join(f"S{s:06d}" for s in range(samples)) + "\n")
        rows = ["\t".join(f"0/{int((s + shift) % 7 == 0)}:{(s + shift) % 60}" for s in range(samples)) for shift in range(7)]
        file.writelines(f"chr1\t{site + 1}\t.\tA\tG\t50\tPASS\t.\tGT:DP\t{rows[site % 7]}\n" for site in range(sites))
    return path


def ask(query, *flags, timeout=60, **tables):
    """Runs a query. The result also has .rows, as text, and .cpu, the seconds of all its processes."""
    def spent():
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime
    before = spent()
    done = lockstep("sql", query, *(f"--table={name}={url}" for name, url in (TABLES | tables).items()), *flags, timeout=timeout)
    done.cpu, done.rows = spent() - before, [tuple(line.split("\t")) for line in done.stdout.splitlines()[1:]]
    return done
