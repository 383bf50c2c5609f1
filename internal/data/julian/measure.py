"""Prints zones.txt, by asking Spark how it reads old timestamps in each zone. Needs Java and pyspark."""

from collections import defaultdict
from collections.abc import Callable

from pyspark import SparkContext

DAY = 86_400
GREGORIAN, AGREED = -141_427 * DAY, -25_567 * DAY  # 1582-10-15 and 1900-01-01

java = SparkContext("local")._jvm
rebase = java.org.apache.spark.sql.catalyst.util.RebaseDateTime.rebaseJulianToGregorianMicros


def changes(shift: Callable[[int], int], first: int, last: int) -> list[int]:
    if shift(first) == shift(last):
        return []
    middle = (first + last) // 2
    return [last] if middle == first else changes(shift, first, middle) + changes(shift, middle, last)


def measure(zone: str) -> list[int]:
    def shift(second: int) -> int:
        return int(rebase(zone, second * 10**6)) // 10**6 - second

    (leap,) = changes(shift, GREGORIAN - 2 * DAY, GREGORIAN + 2 * DAY)
    return [GREGORIAN - leap, shift(leap)] + [n for at in changes(shift, leap, AGREED - 1) for n in (at, shift(at))]


alike = defaultdict(list)
for name in sorted(java.java.util.TimeZone.getAvailableIDs()):
    alike[tuple(measure(name))].append(name)
for numbers, names in alike.items():
    print(",".join(names), *numbers)
