"""Every measurement in docs/benchmarks.md. The sizes suit 32 cores and 128 GB."""

import collections
import dataclasses
import fnmatch
import math

import dying
import nights
import uneven
import wide
from bench import NONE, STORE, Data
from files import DAYS, FLAT, many_files
from lives import short_lives
from model import Model, congested, modelled
from sides import (balance, bill, collectives, estimated, frames, from_python, join, late_deaths, layout, link_budget,
                   mpi, phases, redone, relatives, rival, routes, spilled, stages, tenth_of_cpu)
from yardsticks import BURST, COLD, GIGABYTE, LONG, MOMENTS, REUSED, SHUFFLED, SLICE, STEPS, clean, fault_sides, fault_table, fewer_sides, short_lived, with_memory

# The summary compares the other sides with one named "clean", or "faults" with "flat". A table takes the summary's place.
# If a case is light, --labs of its sides may run at once, after the first. Its extra sides run only if they are named.
Case = collections.namedtuple("Case", "about sides repeats table light extra timeout", defaults=[3, None, False, (), 300])

M = 1_000_000
MAIN = Data(200 * M)
CAPPED = ("--link-rate", "625mbit")
FULL, GRID = ("--topology", "full"), ("--topology", "grid")


def share_each(workers):
    """The rows that each worker has in the full-size job."""
    return Data(6 * M * workers, s3=True)


def share(*flags, rate="625mbit", show=(), **more):
    """The main job on 16 workers, each with the rows that it has at full size."""
    return join(share_each(16), 16, "--link-rate", rate, *flags, show=[phases, stages, *show], **more)


def rank_2(action, **how):
    """A fault that lasts for the first worker of rank 2, but not for its replacement."""
    return [{"on": {"event": "started", "rank": 2}, "self": True, "do": action, **how}]


DUCKDB_TUNED = ("DICTIONARY_SIZE_LIMIT 512", "WRITE_BLOOM_FILTER false")
TINY_S3, SMALL_S3, HALF_S3 = Data(5 * M, s3=True), Data(20 * M, s3=True), Data(100 * M, s3=True)
EVERY_SECOND = [{"on": {"event": "meshed"}, "every": "1s", "do": "kill"}]
# Links this slow make the rounds of 200 workers last 5 s or more.
SLOW_ROUNDS = (Data(60 * M, s3=True), 200, "--link-rate", "25mbit", "--rounds", 3)
ONE_PERCENT = [{"on": {"event": "shuffled", "nth": 500}, "do": "kill-silently", "share": 0.01}]
ONE_SLOW = [{"on": {"event": "meshed"}, "do": "slow", "ranks": [2], "rate": "125mbit"}]
SLOW_MIDWAY = [{"on": {"event": "opened"}, "at": "4s", "do": "slow", "ranks": [2], "rate": "62500kbit"}]
LATE_DEATH = [{"on": {"event": "shuffled"}, "at": "1500ms", "do": "kill"}]
HUNDREDTH, TEN_SLOW = share_each(10), ("--workers", 10, "--link-rate", "40mbit")
SIX = dataclasses.replace(SLICE, data=share_each(6), workers=6)
TEN_SHARES = dataclasses.replace(SIX, data=share_each(60))

WORKLOADS = {
    "nightly": Data(100 * M),
    "annotated": Data(100 * M, workload="annotated", samples=2500),
    "alleles": Data(100 * M, workload="alleles"),
    "hot": Data(100 * M, "half", workload="alleles"),
    "heavy": Data(50 * M, "both"),
}


def engines(data):
    return {
        "lockstep": join(data, 32, model=NONE, show=[layout]),
        "duckdb": rival("duckdb_join.py", data, show=[layout]),
        "duckdb-tuned": rival("duckdb_join.py", data, *DUCKDB_TUNED, show=[layout]),
        "duckdb-ordered": rival("duckdb_join.py", data, "ordered", show=[layout]),
        "polars": rival("polars_join.py", data, show=[layout]),
    }


ALL = {
    "model": Case("the main job on 64 smaller workers in dilated time; by name also on 250, 500 and 1000 (up to 95 GB), and on 8", {
        "flat": modelled(Model()),
        "burst": modelled(Model(burst=300 << 20, cores=48)),
        "faults": modelled(Model(faults=MOMENTS["half"])),
        "early-faults": modelled(Model(faults=MOMENTS["early"])),
        "2GiB": modelled(Model(gib=2)),
        "fast": modelled(Model(mbit=3000, cores=48)),
        # So small a worker spends most of its CPU on what does not shrink, so it is held to no limit.
        "250": modelled(Model(workers=250, cores=128, flags=("--cores", 1000))),
        "500": modelled(Model(workers=500, cores=320, flags=("--cores", 1000))),
        "1000": modelled(Model(workers=1000, shrink=32, cores=1024, flags=("--cores", 1000))),
        "symmetric": modelled(Model(flags=("--nat", "symmetric"))),
        "1000-symmetric": modelled(Model(workers=1000, shrink=32, cores=160, flags=("--cores", 1000, "--nat", "symmetric"))),
        "8": modelled(Model(workers=8, cores=4)),
    }, extra=("250", "500", "1000", "symmetric", "1000-symmetric", "8")),
    "congested": Case("the model in real time on 36 workers, whose links have a third of what they are told; by name also on 64", {
        "clean": congested(),
        "starved": congested(starved=2),
        "deaths": congested(deaths=("8s", "50s")),
        "64": congested(workers=64),
    }, light=True, extra=("64",)),
    "slice": Case("16 of the main job's 1,000 workers, with their rows, links and share of S3's requests", {
        "flat": clean(SLICE),
        "burst": clean(BURST),
        "unlimited": clean(dataclasses.replace(SLICE, limit_share=math.inf)),
        "2GiB": clean(with_memory(SLICE, 2)),
        "2GiB-burst": clean(with_memory(BURST, 2)),
        "steps": clean(STEPS),
        "reused": clean(REUSED),
        "cold": clean(COLD),
        "2400": clean(dataclasses.replace(SLICE, mbit=2400)),
        "keys": clean(dataclasses.replace(SLICE, data=dataclasses.replace(SLICE.data, flags=("--share", 6 * M)))),
        "any-order": clean(dataclasses.replace(SLICE, any_order=True)),
        "recheck": clean(dataclasses.replace(SLICE, recheck="always")),
    }),
    "faults": Case("what one fault costs, early, half way and late: 1 GB on 16 workers at 120 Mbit/s",
                   fault_sides(GIGABYTE), table=fault_table, light=True),
    "slice-faults": Case("the same on the slice, with a flat link", fault_sides(SLICE), table=fault_table),
    "shuffle-faults": Case("the case faults with the shuffle plan", fault_sides(SHUFFLED), table=fault_table, light=True),
    "burst-faults": Case("the case slice-faults with the burst", fault_sides(BURST), table=fault_table),
    "fewer": Case("the job of the case faults with 70% of the workers that it asks for, also on the grid", fewer_sides(GIGABYTE), light=True),
    "lifetimes": Case("a long join on 8 workers at 16 Mbit/s, which live for a half, a fifth and a tenth of a clean run", {
        "clean": clean(LONG),
        **{str(lives): short_lived(LONG, lives) for lives in (2, 5, 10)},
    }, repeats=1, light=True, timeout=1000),
    "lives": Case("20M x 3M rows with wide, nested build rows on 32 workers at 8 Mbit/s: lives of 60 s, and a bad store too",
                  short_lives(32), repeats=1, light=True, timeout=1500),
    "dying": Case("joins drawn from seeds, each without deaths and with them: steady, in bursts, of old age, or a machine at once",
                  nights.sides(dying.NIGHTS), repeats=1, table=nights.ratios(dying.NIGHTS), light=True),
    "uneven": Case("the same with links that differ up to 16 times, against even ones of the same sum",
                   nights.sides(uneven.NIGHTS), repeats=1, table=nights.ratios(uneven.NIGHTS), light=True),
    "lives-groups": Case("the same with row groups that take most of a life to read", short_lives(32, group_rows=122_880), repeats=1, light=True, timeout=1500),
    "lives-small": Case("the same on 8 workers, with a third of the rows for each, of the life and of the stall", short_lives(8, 1 / 3)),
    "wide": Case("10 to 500 columns as common writers make them, on 4 workers of 256 MiB to 8 GiB, against small row groups", wide.SIDES, repeats=1),
    "share": Case("the main job's share on 16 workers, with the modelled store and one that answers at once", {
        f"{rate}{name}": share(rate=f"{rate}mbit", model=model)
        for rate in (625, 2400) for name, model in (("", STORE), ("-instant", NONE))
    }),
    "spread": Case("the share 20 times, for the slowest run against the median", {"625": share()}, repeats=20),
    "straggler": Case("the share with one worker that has a tenth of the CPU or the link, or loses 20% of its packets", {
        "clean": share(),
        "cpu": share(faults=tenth_of_cpu),
        "link": share(faults=rank_2("slow", rate="62500kbit")),
        "loss": share(faults=rank_2("lose", loss=0.2)),
    }),
    "late": Case("the share with 1% of the workers killed silently, late in the longest round", {
        "clean": share(),
        "killed": share(faults=late_deaths, show=[redone]),
    }),
    "late-rounds": Case("the share in one to three rounds: clean, with those deaths, and with a link that turns slow after 4 s", {
        f"{rounds}{name}": share("--rounds", rounds, faults=faults)
        for rounds in (1, 2, 3) for name, faults in (("", None), ("-killed", late_deaths), ("-slow", SLOW_MIDWAY))
    }),
    "late-1000": Case("the same for 200M x 30M rows on 1,000 workers", {
        "clean": join(MAIN, 1000, show=[phases]),
        "killed": join(MAIN, 1000, faults=late_deaths, show=[phases, redone]),
    }),
    "thousand": Case("200M x 30M rows on 1,000 workers, with no model", {
        "1000": join(MAIN, 1000, model=NONE, show=[phases, frames]),
    }),
    "memory": Case("time and cost of the share by a worker's memory, also with the link that AWS gives on request", {
        f"{gib}GiB-{rate}": share("--memory", f"{gib}GiB", rate=f"{rate}mbit", show=[bill])
        for gib, rate in ((2, 625), (4, 625), (8, 625), (4, 1200), (8, 2400))
    }),
    "main": Case("200M x 30M rows on 32 workers", {
        "lockstep": join(MAIN, 32, show=[phases]),
    }),
    "baseline": Case("the main case against the baseline commit", {
        "baseline": join(MAIN, 32, baseline=True, model=NONE),
        "lockstep": join(MAIN, 32, model=NONE),
    }),
    "left": Case("nightly's left join against DuckDB", {
        "lockstep": join(WORKLOADS["nightly"], 32, "--codec", "snappy", model=NONE, shape=("--how", "left")),
        "duckdb-tuned": rival("duckdb_join.py", WORKLOADS["nightly"], "left", *DUCKDB_TUNED, shape=("--how", "left")),
    }),
    "rivals": Case("the main case against DuckDB and Spark", {
        "lockstep": join(MAIN, 32, model=NONE),
        "duckdb": rival("duckdb_join.py", MAIN, *DUCKDB_TUNED),
        "spark": rival("spark_join.py", MAIN, "spark.shuffle.compress=false"),
    }),
    **{name: Case(f"one-machine engines on the same files: {data.workload}, {data.keys or 'its own'} keys", engines(data))
       for name, data in WORKLOADS.items()},
    **{f"plans-{name}": Case(f"both plans and auto's choice, with the modelled store: {name}", {
        plan: join(dataclasses.replace(WORKLOADS[name], s3=True), 32, *CAPPED, "--plan", plan, model=STORE, show=[stages])
        for plan in ("lookup", "shuffle", "auto")
    }) for name in ("nightly", "annotated", "alleles", "heavy")},
    "partitioned": Case("output by chromosome against a flat one, on 8 workers", {
        f"{order}-{name}": join(WORKLOADS[workload], 8, *CAPPED, model=STORE, shape=shape)
        for order, workload, column in (("sorted", "annotated", "chrom"), ("unsorted", "nightly", "chromosome"))
        for name, shape in (("flat", ()), ("partitioned", ("--partition-by", column)))
    }),
    "estimate": Case("--dry-run's time against the measured one, on 16 workers and on as many as auto chooses", {
        f"{name}-{workers}": estimated(WORKLOADS[name], *CAPPED, "--workers", workers)
        for name in ("nightly", "annotated", "alleles") for workers in (16, "auto")
    }),
    "quota": Case("a hundredth of the main job on 10 workers at 40 Mbit/s: with room, spilled, and with lives of 90 s", {
        "room": estimated(HUNDREDTH, *TEN_SLOW, "--memory", "1GiB", model=STORE),
        "spilled": estimated(HUNDREDTH, *TEN_SLOW, "--memory", "128MiB", model=STORE),
        "lives": estimated(HUNDREDTH, *TEN_SLOW, "--memory", "128MiB", "--lifetime", "90s", model=STORE),
    }, repeats=1),
    "spill": Case("a smaller table of ten times the memory of 2 workers, and the same workers with room for it", {
        name: join(Data(32 * M, "uniform", s3=True, samples=32 * M), 2, "--link-rate", "320mbit", "--memory", memory, model=NONE, show=[spilled])
        for name, memory in (("room", "10GiB"), ("spilled", "128MiB"))
    }, repeats=1),
    "ten-shares": Case("6 of the slice's workers with their own share, and with ten times that", {
        "plain": clean(SIX),
        "8GiB": clean(TEN_SHARES),
        "2GiB": clean(with_memory(TEN_SHARES, 2)),
    }, repeats=1),
    "tuning": Case("the settings that were tried for the rivals", {
        "duckdb": rival("duckdb_join.py", MAIN),
        "duckdb-small-dictionaries": rival("duckdb_join.py", MAIN, "DICTIONARY_SIZE_LIMIT 512"),
        "duckdb-no-filters": rival("duckdb_join.py", MAIN, *DUCKDB_TUNED),
        "spark-hash": rival("spark_join.py", MAIN),
        "spark-merge": rival("spark_join.py", MAIN, "join=merge"),
        "spark-uncompressed": rival("spark_join.py", MAIN, "spark.shuffle.compress=false"),
    }),
    "files": Case("200,000 files of 50 rows on 16 workers: in 400 partitions, by SQL too, and in one directory", {
        "join": many_files(200_000, DAYS), "sql": many_files(200_000, DAYS, sql=True), "flat": many_files(200_000, FLAT),
    }),
    "link": Case("16 workers with their full shares, on capped links, through S3", {
        "16": join(share_each(16), 16, *CAPPED, show=[link_budget, phases]),
    }),
    "scale": Case("the same rows on more workers", {
        str(workers): join(MAIN, workers, show=[phases]) for workers in (8, 32, 128, 512, 1000)
    }),
    "size": Case("more rows on the same workers", {
        f"{rows}M": join(Data(rows * M), 32) for rows in (20, 60, 200)
    }),
    "skew": Case("100M rows on 256 workers, by the shape of the keys", {
        keys: join(Data(100 * M, keys), 256, show=[balance])
        for keys in ("uniform", "half", "zipf", "both", "right", "late", "medium", "strided")
    }),
    "rounds": Case("few long probe rounds against many short ones, clean and with one death", {
        f"{rounds}{name}": join(SMALL_S3, 8, *CAPPED, "--rounds", rounds, faults=faults, show=[bill])
        for name, faults in (("", None), ("-killed", LATE_DEATH)) for rounds in (1, 4, 16)
    }),
    "compress": Case("rows between workers compressed or not, by link rate", {
        f"{how}-{rate}": join(SMALL_S3, 8, "--link-rate", rate, "--compress", how)
        for rate in ("200mbit", "625mbit", "1500mbit", "5000mbit") for how in ("on", "off")
    }),
    "slow": Case("one of 8 workers on a link of a fifth of the others' rate", {
        "even": join(SMALL_S3, 8, *CAPPED, "--rounds", 3, show=[phases]),
        "slow": join(SMALL_S3, 8, *CAPPED, "--rounds", 3, faults=ONE_SLOW, show=[phases, balance]),
    }),
    "exchange": Case("direct against through the store, on S3", {
        "direct-16": share(model=STORE, show=[bill]),
        "store-16": share("--exchange", "store", model=STORE, show=[bill]),
        "direct-100": join(HALF_S3, 100, *CAPPED, show=[bill]),
        "store-100": join(HALF_S3, 100, *CAPPED, "--exchange", "store", show=[bill]),
        "direct-1000": join(HALF_S3, 1000, *CAPPED, show=[bill]),
        "store-1000": join(HALF_S3, 1000, *CAPPED, "--exchange", "store", show=[bill]),
    }),
    "topology": Case("full mesh against grid, on capped links and uncapped", {
        f"{topology}-{workers}{name}": join(Data(60 * M, s3=True), workers, "--topology", topology, *cap)
        for workers, name, cap in ((32, "-capped", CAPPED), (32, "", ()), (256, "-capped", CAPPED), (256, "", ()))
        for topology in ("full", "grid")
    }),
    "hops": Case("one hop against two that merge: an all-to-all, by ranks and the bytes for each pair", {
        f"{topology}-{workers}-{pair}kB{name}": collectives(
            workers, "all-to-all", "--all-to-all", pair * 1000 * (workers - 1), "--topology", topology, *cap)
        for workers, pair, name, cap in ((64, 1400, "-capped", CAPPED), (256, 90, "-capped", ("--link-rate", "100mbit")),
                                         (256, 90, "", ()), (256, 3, "", ()))
        for topology in ("full", "grid")
    }),
    "mesh": Case("punching 1,000 ranks, then a join through S3", {
        "full-100": join(TINY_S3, 100, *FULL, show=[phases, routes]),
        "full": join(TINY_S3, 1000, *FULL, show=[phases, routes]),
        "grid": join(TINY_S3, 1000, *GRID, show=[phases, routes]),
        "blackholed": join(TINY_S3, 1000, *FULL, faults=[{"do": "blackhole", "share": 0.01}], show=[phases, routes]),
        "mixed": join(TINY_S3, 1000, "--nat", "cone=90,symmetric=10", show=[phases, routes]),
    }),
    "deaths": Case("200 workers, one killed every second", {
        "clean": join(*SLOW_ROUNDS, show=[phases]),
        "killed": join(*SLOW_ROUNDS, faults=EVERY_SECOND, show=[phases, redone]),
    }),
    "silent": Case("1,000 workers, 1% killed silently in mid-shuffle", {
        "clean": join(MAIN, 1000, show=[phases]),
        "killed": join(MAIN, 1000, faults=ONE_PERCENT, show=[phases, redone]),
        "redo": join(MAIN, 1000, "--recovery", "round", faults=ONE_PERCENT, show=[phases, redone]),
    }),
    "mpi": Case("the collectives against Open MPI over TCP", {
        "lockstep-32": collectives(32, "barrier,all-to-all", "--all-to-all", "256MiB", *FULL),
        "mpi-32": mpi(32, 8 << 20),
        "lockstep-128": collectives(128, "barrier,all-to-all", "--all-to-all", "64MiB", *FULL),
        "mpi-128": mpi(128, 512 << 10),
    }),
    "barrier": Case("barriers of 1,000 ranks", {
        "full": collectives(1000, "barrier", *FULL),
        "grid": collectives(1000, "barrier", *GRID),
    }),
    "python": Case("a Python program's barrier beside Go's, and its shuffle and all-reduce on capped links", {
        **{f"barrier-{language}-{workers}": side for workers in (4, 16) for language, side in (
            ("go", collectives(workers, "barrier", "--repeats", 1000)), ("python", from_python(workers, "barrier", 0)))},
        **{f"{test}-{workers}": from_python(workers, test, 250, *CAPPED) for test in ("shuffle", "shuffle-by-text") for workers in (4, 16)},
        "all-reduce-8": from_python(8, "all-reduce", 67, *CAPPED),
    }),
    "alltoall": Case("a bare all-to-all on 64 capped workers", {
        "64": collectives(64, "all-to-all", "--all-to-all", "384MiB", *CAPPED),
        "64-small": collectives(64, "all-to-all", "--all-to-all", "384MiB", *CAPPED, "--memory", "256MiB", "--window", "512KiB"),
    }),
    "arrays": Case("an all-reduce and a broadcast of floats on capped links, against a ring's bound", {
        f"{test}-{name}": collectives(workers, f"array-{test}", "--array", size, "--link-rate", rate, *topology)
        for name, workers, size, rate, topology in (("8", 8, "64MiB", "625mbit", FULL), ("64", 64, "16MiB", "100mbit", FULL),
                                                    ("64-grid", 64, "16MiB", "100mbit", GRID))
        for test in ("all-reduce", "broadcast")
    }),
    "relatives": Case("examples/relatives on 32 workers, direct and through the store, on compact families and on long chains", {
        f"{name}-{exchange}": relatives(32, reach, *CAPPED, "--exchange", exchange)
        for name, reach in (("compact", 2000), ("chains", 20)) for exchange in ("direct", "store")
    }),
    "incast": Case("999 ranks send to one whose link is capped, and then ten times as much", {
        volume: collectives(1000, "incast", "--incast", volume, *CAPPED) for volume in ("128MiB", "1280MiB")
    }),
}


def choose(text):
    """Turns CASE or CASE:SIDE,SIDE into a name and a case. A side may be a pattern. A table needs the clean side."""
    name, _, chosen = text.partition(":")
    case = ALL[name]
    sides = ["clean"] if case.table and "clean" in case.sides else []
    for pattern in (chosen or "*").split(","):
        sides += fnmatch.filter([side for side in case.sides if side not in case.extra], pattern) or [pattern]
    return name, case._replace(sides={side: case.sides[side] for side in sides})
